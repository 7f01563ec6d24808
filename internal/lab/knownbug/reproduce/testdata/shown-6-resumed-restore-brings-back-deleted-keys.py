#!/usr/bin/env python3
"""A restore is interrupted, a client deletes keys that it had loaded, and the resumed restore brings them back.

The control deletes them after the restore has been resumed.
"""

import os

from lib.cli import result
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Verdict, faults, judge, path, say, until


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(1, *BRISK_NODES)
    f.must("table create coupons")
    f.load("coupons", [("{%d}%d" % (n % 30, n), os.urandom(500).hex()) for n in range(3000)])
    f.must("backup create " + path("backup"))
    restore = "backup restore {} --table coupons --as live".format(path("backup"))
    first = f.spawn(restore + " --rate 128KiB")

    def loaded() -> list[str]:
        return [item["key"] for item in f.run("scan --all --table live", "")[1].get("items") or []]

    until(30, "the first keys", lambda: len(loaded()) > 300)
    first.terminate()
    result(first)
    spent = loaded()[::15][:20]
    if CONTROL:
        f.must(restore)
    deleted = [key for key in spent if f.run(f"delete {key} --table live")[1].get("found")]
    say("%d keys were read and deleted; expected: they stay deleted" % len(deleted))
    if not CONTROL:
        f.show(restore)
    back = [key for key in deleted if f.run(f"get {key} --table live")[0] == 0]
    return faults(["%d of %d deleted keys are back" % (len(back), len(deleted))] if back else [])


judge(scene)
