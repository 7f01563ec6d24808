#!/usr/bin/env python3
"""Two signers are drained and removed, and are then started together under their old names, with empty disks.
docs/security.md: "The name can be used again, with an empty disk." Both exit with 2, and say to empty the disk.
The control starts the second 20 s after the first has joined."""

import time

from lib.handfleet import HandFleet
from lib.scene import CONTROL, Verdict, judge, until, within


def scene() -> Verdict:
    f = HandFleet()
    f.lone_cell()
    for i in (2, 3):
        f.start(f.define("spare%d" % i, domain="rack-%d" % i, listen="127.10.%d.2:7400" % i, cell="east-1", region="east", join=f.join))
    live = lambda: {n["name"] for n in f.run("status")[1].get("nodes", []) if n["state"] == "live"}
    until(60, "the spare nodes", lambda: len(live()) == 5)
    pair = ["n2", "n3"]
    for name in pair:
        f.must("node", "drain", name, "--timeout", "120s")
        f.must("node", "remove", name)
    f.kill(*pair)
    f.empty(*pair)
    exited = lambda: [n for n in pair if f.exit_code(n) is not None]
    for name in pair:
        f.start(name)
        if CONTROL:
            within(60, lambda: name in live() or f.exit_code(name) is not None)
            time.sleep(20)
    within(90, lambda: exited() or set(pair) <= live())
    time.sleep(8)
    for name in exited():
        print("  %s exited with %s: %s" % (name, f.exit_code(name), f.log(name, 1).strip()))
    missing = sorted(set(exited()) | (set(pair) - live()))
    return bool(missing), ("%s did not join with an empty disk" % " and ".join(missing)) if missing else "both signers joined under their old names"


judge(scene)
