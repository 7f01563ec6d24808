#!/usr/bin/env python3
"""The manual's `changes --cursor-file FILE --json` is run while one cell is down. It lists none of the other cells' changes.

In the control, the same is run without --json.
"""

from lib.devfleet import Fleet
from lib.scene import CONTROL, NoScene, Verdict, judge, path


def scene() -> Verdict:
    f = Fleet()
    f.up(3, small=False)
    f.must("table", "alter", "default", "--feed", "1h")
    cursor = path("cursor")
    f.must("changes", "--cursor-file", cursor)
    keys = [key for key in (f"order-{i:02}" for i in range(30)) if f.must("locate", key)["home"] != "north-1"]
    if not keys:
        raise NoScene("every key is in north-1")
    f.must("dev", "kill", "north-1")
    for key in keys:
        f.must("put", key, "paid")
    printed = ""
    codes: list[int] = []
    for _ in range(3):
        done = f.text("changes", "--cursor-file", cursor, *([] if CONTROL else ["--json"]))
        printed, codes = printed + done.stdout, codes + [done.returncode]
    listed = sum(key in printed for key in keys)
    return listed < len(
        keys
    ), f"expected the {len(keys)} writes of the two live cells; three runs listed {listed}, and exited {codes}: {done.stdout[:300]}"


judge(scene)
