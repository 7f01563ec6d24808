"""Waiting for a scene, and turning its verdict into an exit code."""

import os
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any, NoReturn, TypeAlias, TypeVar

T = TypeVar("T")
R = TypeVar("R")

Json: TypeAlias = Any
Verdict: TypeAlias = tuple[bool, str]  # Whether the bug showed, and what was seen.

PROGRAM = shutil.which("cellstone") or "cellstone"
WORK = os.environ["CELLSTONE_WORK"]

# The control is the same scene without the bug's trigger.
CONTROL = "--control" in sys.argv[1:]

cleanups = ExitStack()


class NoScene(Exception):
    """The script could not set its scene, and so proves nothing."""


def path(name: str) -> str:
    """Names a file that is removed after the scene."""
    return os.path.join(WORK, name)


def say(*words: object) -> None:
    print(*words, flush=True)


def within(seconds: float, condition: Callable[[], T], pause: float = 0.2) -> T | None:
    """Returns the condition's first true value, or None if the time runs out."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if value := condition():
            return value
        time.sleep(pause)
    return None


def until(seconds: float, what: str, condition: Callable[[], T | None], pause: float = 0.2) -> T:
    """Returns the first true value of a condition that the scene needs."""
    value = within(seconds, condition, pause)
    if not value:
        raise NoScene(f"waited {seconds} s in vain for {what}")
    return value


def need(value: T | None, what: str) -> T:
    """Returns a value that the scene needs to be true."""
    if not value:
        raise NoScene("did not see " + what)
    return value


def faults(wrong: list[str]) -> Verdict:
    """The verdict of a scene that lists what went wrong."""
    return bool(wrong), "; ".join(wrong) or "nothing went wrong"


def each(function: Callable[[T], R], items: Iterable[T], threads: int = 8) -> list[R]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(function, items))


def judge(scene: Callable[[], Verdict]) -> NoReturn:
    """Plays a scene, and exits with 1 if its bug showed, with 0 if not, and with 2 if the scene could not be set."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with cleanups:
            showed, seen = scene()
    except Exception as error:  # Python's own exit code would be taken for the bug.
        traceback.print_exc()
        say(f"could not set the scene: {error}")
        sys.exit(2)
    say("BUG:" if showed else "OK:", seen)
    sys.exit(1 if showed else 0)
