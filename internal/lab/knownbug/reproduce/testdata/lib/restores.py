"""What an operator does after disks have been lost or restored: trusts and salvages."""

from collections.abc import Sequence
from datetime import datetime

from lib.cli import attempt
from lib.devfleet import Fleet
from lib.scene import say


def seconds_of(text: str) -> float:
    """Turns a time in the product's JSON into Unix seconds."""
    return datetime.fromisoformat(text).timestamp()


def salvage(f: Fleet, cells: Sequence[str], *flags: str, seconds: float = 45) -> tuple[set[str], set[str], list[str]]:
    """Returns the keys that the cells' salvages list as written, those listed as deleted or maybe deleted, and the cells that refuse."""
    written: set[str] = set()
    deleted: set[str] = set()
    refused = []
    for cell in cells:
        answer = attempt(f, seconds, "cell", "salvage", cell, *flags)
        if answer is None:
            refused.append(cell)
            f.show("cell", "salvage", cell)
            continue
        rows = answer["writes"] + answer.get("maybe_deleted", [])
        say("cell salvage", cell, *flags, f"lists {len(rows)} rows, partial={answer['partial']}, uncertain={answer['uncertain']}")
        for row in rows:
            (deleted if row["deleted"] else written).add(row.get("key"))
    return written, deleted, refused
