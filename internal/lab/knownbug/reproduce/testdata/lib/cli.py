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

REFUSED, UNKNOWN = 3, 4  # Exit codes.


class Cli:
    """Runs commands against one fleet, from a folder of its own. A command's first argument may hold several words."""

    def __init__(self, tries: int = 1) -> None:
        """With several tries, `must` repeats a command that was refused or got no answer."""
        self.dir = tempfile.mkdtemp(prefix="fleet-", dir=WORK)
        os.chmod(self.dir, 0o755)  # Tasks run as other users.
        self.env = dict(BARE_ENVIRONMENT)
        self.tries = tries

    def spawn(self, *args: object, token: str = "", prefix: Sequence[str] = ()) -> subprocess.Popen[str]:
        env = dict(self.env, CELLSTONE_TOKEN=token) if token else self.env
        command, pipe = [*prefix, PROGRAM, "--json", *words(args)], subprocess.PIPE
        return subprocess.Popen(command, env=env, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True)

    def run(self, *args: object, token: str = "") -> tuple[int, Json]:
        return result(self.spawn(*args, token=token))

    def text(self, *args: object) -> subprocess.CompletedProcess[str]:
        """Runs a command without --json."""
        return subprocess.run([PROGRAM, *words(args)], env=self.env, cwd=self.dir, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def must(self, *args: object, token: str = "", tries: int = 0) -> Json:
        """Runs a command that is part of the scene."""
        code, answer = self.run(*args, token=token)
        for _ in range((tries or self.tries) - 1):
            if code in (REFUSED, UNKNOWN):
                time.sleep(1)
                code, answer = self.run(*args, token=token)
        if code != 0:
            raise NoScene(f"`{' '.join(words(args))}` exited {code}: {answer}")
        return answer

    def show(self, *args: object, token: str = "") -> tuple[int, Json]:
        code, answer = self.run(*args, token=token)
        say(f"$ cellstone {' '.join(words(args))[:200]}\n  {brief(code, answer)}")
        return code, answer


def words(args: Sequence[object]) -> list[str]:
    return [*str(args[0]).split(), *map(str, args[1:])]


def result(process: subprocess.Popen[str]) -> tuple[int, Json]:
    """Waits for a command, and returns its exit code and its JSON, to which it adds the standard error."""
    out, err = process.communicate()
    try:
        answer = json.loads(out)
    except ValueError:
        answer = {"error": {"code": "no_json", "message": err[-300:]}}
    return process.returncode, {**answer, "stderr": err}


def brief(code: int, answer: Json) -> str:
    return f"exit {code}: {json.dumps(answer.get('error') or answer)[:700]}"


def code_of(answer: Json) -> str:
    return str(answer.get("error", {}).get("code", ""))


def message(answer: Json) -> str:
    return str(answer.get("error", {}).get("message") or json.dumps(answer))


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
