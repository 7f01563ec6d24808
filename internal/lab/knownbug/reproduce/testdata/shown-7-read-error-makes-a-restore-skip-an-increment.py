#!/usr/bin/env python3
"""An increment cannot write the file `latest`, and exits 0. A read error on its folder then makes a restore skip it, and exit 0.

strace injects the two faults of the disk. The control leaves out the read error.
"""

import os
import subprocess

from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, PROGRAM, Verdict, faults, judge, path, say


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(1, *BRISK_NODES)
    f.must("table create orders --feed 1h")
    backup = path("backup")

    def faulty(file: str, calls: str, error: str, line: str) -> int:
        strace = ["strace", "-f", "-o", "/dev/null", "-P", file, "-e", f"inject={calls}:error={error}"] if error else []
        done = subprocess.run([*strace, PROGRAM, *line.split()], env=f.env, capture_output=True, text=True)
        say("exit %d: %s" % (done.returncode, (done.stderr + done.stdout)[-400:]))
        return done.returncode

    for n in range(2):
        f.must("put order-%d paid --table orders" % n)
        f.must(f"backup create {backup} --incremental")
    f.must("put order-2 paid --table orders")
    if faulty(backup + "/latest", "renameat,renameat2", "ENOSPC", f"backup create {backup} --incremental"):
        return faults([])
    last = max(os.path.join(folder, "") for folder, _, names in os.walk(backup) if "manifest.json" in names)[:-1]
    say("latest says {}, and the last increment is {}".format(open(backup + "/latest").read().strip(), os.path.basename(last)))
    if faulty(last, "newfstatat,statx", "" if CONTROL else "EIO", f"backup restore {backup} --table orders --as before"):
        return faults([])
    say("expected all 3 orders, or a failure: {}".format(sorted(f.scan("before"))))
    return faults(["the restore exited 0 without the last increment"] if len(f.scan("before")) < 3 else [])


judge(scene)
