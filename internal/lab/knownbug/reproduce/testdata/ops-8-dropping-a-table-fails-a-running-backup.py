#!/usr/bin/env python3
"""A table is dropped before a running backup has read it all. The backup should start again by itself. It waits two minutes
for the table's ranges, fails, and deletes what it has read.

In the control, the table is not dropped.
"""

import json
import os
import time

from lib.cli import brief, result, settle
from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, path, say, until


def scene() -> Verdict:
    f = started(2)
    f.must("put", "order-1", "paid")
    f.must("table", "create", "trial")
    with open(path("rows.jsonl"), "w") as file:
        file.writelines(json.dumps({"key": "k%d" % i, "value": os.urandom(500).hex()}) + "\n" for i in range(6000))
    f.must("import", path("rows.jsonl"), "--table", "trial")
    settle(f)
    folder, began = path("backup"), time.time()
    backup = f.spawn("backup", "create", folder, "--rate", "256KiB", "--timeout", "200s")
    rows = os.path.join(folder, "rows")
    until(30, "the backup to read", lambda: os.path.isdir(rows) and sum(e.stat().st_size for e in os.scandir(rows)) > 100_000)
    if not CONTROL:
        f.show("table", "drop", "trial", "--yes")
    if backup.poll() is not None and not CONTROL and "trial" in f.must("backup", "verify", folder)["in_full"]:
        raise NoScene("the backup ended before the drop")
    say("Expected: the backup goes on or starts again, and exits 0.")
    code, answer = result(backup)
    say("  After %d s: %s" % (time.time() - began, brief(code, answer)))
    if code == 0 and f.run("backup", "verify", folder)[0] == 0:
        return False, "the backup was made"
    return True, f"the backup failed, and left {os.listdir(folder)}"


judge(scene)
