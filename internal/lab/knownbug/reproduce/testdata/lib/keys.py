"""Finding, writing and reading keys through the command line."""

import os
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


def middle_key(f: Fleet, home: str, table: str = "default") -> str:
    """Returns a key in the range that holds the middle of a home's one span, which is where balancing splits it."""
    (span,) = [s for s in f.spans(table) if s["home"] == home]
    middle = (int(span["first"], 16) + int(span["last"], 16)) // 2
    ranges = f.must("ranges", "--table", table, "--cell", home)["ranges"]
    across = [r["id"] for r in ranges if int(r["first"], 16) < middle - 1 and middle + 1 < int(r["last"], 16)]
    if not across:
        raise NoScene("no range lies across the middle of the span")
    return find_key(f, lambda p: p["home"] == home and p["range"] in across, table)[0]


def put_all(f: Fleet, prefix: str, count: int, *flags: str) -> list[str]:
    keys = [f"{prefix}{i}" for i in range(count)]
    for key in keys:
        insist(f, "put", key, "v", *flags)
    return keys


def write_mebibytes(f: Fleet, key: str, count: int, table: str = "default") -> None:
    """Writes a value of 1 MiB to a key so many times."""
    path = os.path.join(f.dir, "value")
    with open(path, "wb") as value:
        value.write(os.urandom(1 << 20))
    for _ in range(count):
        f.must("put", key, "--value-file", path, "--table", table)


def read(f: Fleet, key: str, table: str = "default", timeout: str = "5s") -> tuple[str, Json]:
    """Returns ("found", value), ("missing", None) or ("error", code)."""
    answer = f.run("get", key, "--table", table, "--timeout", timeout)[1]
    if "error" in answer:
        return "error", answer["error"]["code"]
    return ("found", answer["value"]) if answer["found"] else ("missing", None)
