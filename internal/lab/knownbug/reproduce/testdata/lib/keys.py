"""Finding, writing and reading keys through the command line."""

from collections.abc import Callable

from lib.cli import insist
from lib.devfleet import Fleet
from lib.scene import Json, NoScene


def find_key(f: Fleet, wanted: Callable[[Json], bool], table: str = "default", prefix: str = "k") -> tuple[str, Json]:
    for i in range(400):
        place = f.must("locate", f"{prefix}{i}", "--table", table)
        if wanted(place):
            return f"{prefix}{i}", place
    raise NoScene("no key is where the scene needs one")


def put_all(f: Fleet, prefix: str, count: int, *flags: str) -> list[str]:
    keys = [f"{prefix}{i}" for i in range(count)]
    for key in keys:
        insist(f, "put", key, "v", *flags)
    return keys


def read(f: Fleet, key: str, table: str = "default", timeout: str = "5s") -> tuple[str, Json]:
    """Returns ("found", value), ("missing", None) or ("error", code)."""
    answer = f.run("get", key, "--table", table, "--timeout", timeout)[1]
    if "error" in answer:
        return "error", answer["error"]["code"]
    return ("found", answer["value"]) if answer["found"] else ("missing", None)
