"""The command line, as an operator uses it."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Sequence

from lib.scene import PROGRAM, WORK, Json, NoScene, say, until

# This leaves out whatever would lead a command to another fleet.
BARE_ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("CELLSTONE_")}


class Cli:
    """Runs commands against one fleet, from a folder of its own."""

    def __init__(self) -> None:
        self.dir = tempfile.mkdtemp(prefix="fleet-", dir=WORK)
        os.chmod(self.dir, 0o755)  # Tasks run as other users.
        self.env = dict(BARE_ENVIRONMENT)

    def spawn(self, *args: str, token: str = "", prefix: Sequence[str] = ()) -> subprocess.Popen[str]:
        env = dict(self.env, CELLSTONE_TOKEN=token) if token else self.env
        command, pipe = [*prefix, PROGRAM, "--json", *args], subprocess.PIPE
        return subprocess.Popen(command, env=env, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True)

    def run(self, *args: str, token: str = "") -> tuple[int, Json]:
        return result(self.spawn(*args, token=token))

    def must(self, *args: str, token: str = "") -> Json:
        """Runs a command that is part of the scene."""
        code, answer = self.run(*args, token=token)
        if code != 0:
            raise NoScene(f"`{' '.join(args)}` exited {code}: {answer}")
        return answer

    def show(self, *args: str, token: str = "") -> tuple[int, Json]:
        code, answer = self.run(*args, token=token)
        say(f"$ cellstone {' '.join(args)[:200]}\n  exit {code}: {json.dumps(answer)[:700]}")
        return code, answer


def result(process: subprocess.Popen[str]) -> tuple[int, Json]:
    """Waits for a command, and returns its exit code and its JSON."""
    out, err = process.communicate()
    try:
        return process.returncode, json.loads(out)
    except ValueError:
        return process.returncode, {"error": {"code": "no_json", "message": err[-300:]}}


def attempt(f: Cli, seconds: float, *args: str, pause: float = 0.3) -> Json:
    """Repeats a command until it exits 0, and returns its answer, or else None."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        code, answer = f.run(*args)
        if code == 0:
            return answer
        time.sleep(pause)
    return None


def insist(f: Cli, *args: str, seconds: float = 60) -> Json:
    """Repeats a command that is part of the scene until it exits 0."""
    answer = attempt(f, seconds, *args)
    return f.must(*args) if answer is None else answer


def problems(f: Cli) -> list[str]:
    return [f"{p['code']}: {p['message']}" for p in f.run("status")[1].get("problems") or []]


def show_problems(f: Cli) -> None:
    for line in sorted(set(problems(f))) or ["no problem"]:
        say("status:", line)


def settle(f: Cli, seconds: float = 120) -> None:
    until(seconds, "the fleet to settle", lambda: f.run("status")[1].get("settled"), 0.5)
