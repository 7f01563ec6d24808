#!/usr/bin/env python3
"""A JSON consumer, with a deadline of 5 s, follows a shared table of ten rows in another region, from a first scan. Another table
of the group has 250 MB. Each call times out, and gives no cursor, so the consumer never gets on, and misses all later writes.

In the control, the large table has spans of its own.
"""

import json
import time

from lib.devfleet import Fleet
from lib.scene import CONTROL, Verdict, judge, path

ROWS, DEADLINE = 250_000, 5


def scene() -> Verdict:
    f = Fleet()
    f.up(2, small=False)
    policy = ("--feed", "1h", "--no-standby", "--home", "west-1")
    f.must("table", "create", "small", *policy, "--spans", "shared")
    f.must("table", "create", "large", *policy, "--spans", "own" if CONTROL else "shared")
    rows = path("rows.jsonl")
    with open(rows, "w") as file:
        for i in range(ROWS):
            print(json.dumps({"key": f"row-{i}", "value": "x" * 1000}), file=file)
    f.must("import", rows, "--table", "large")
    expected = {f"{{shop}}price-{i}" for i in range(10)}
    for key in expected:
        f.must("put", key, "1", "--table", "small")
    f.must("dev", "link", "east", "west", "--delay", "40ms")

    got: set[str] = set()
    cursor, failures, end = "", [], time.time() + 90
    later = {f"later-{i}" for i in range(20)}
    while time.time() < end and not later <= got:
        answer = f.call(f.addrs["east-1-n1"], "FeedService/Changes", {"table": "small", "scan_first": True, "cursor": cursor}, DEADLINE)[1]
        if "code" in answer:
            failures.append(answer["code"])
            continue
        if not cursor:
            for key in later:
                f.must("put", key, "1", "--table", "small")
        cursor = answer["cursor"]
        got |= {change["key"] for change in answer["changes"]}
    wanted = expected | later
    return (
        got != wanted,
        f"expected 10 rows and 20 later writes within 90 s, and got {len(got & expected)} and {len(got & later)}; {len(failures)} calls failed: {set(failures)}",
    )


judge(scene)
