#!/usr/bin/env python3
"""A consumer follows a quiet shared table without a pause, while another table of its group is written. It is restarted
within a second, and is told that its cursor is too old, although it has had every change.

In the control, the other table is not written.
"""

import os
import signal
import subprocess
import time

from lib.devfleet import Fleet
from lib.scene import CONTROL, PROGRAM, NoScene, Verdict, judge, path, until

RETENTION = 10


def scene() -> Verdict:
    f = Fleet()
    f.up(1, small=False, more=["--directory"])
    for name in "quiet", "busy":
        f.must("table", "create", name, "--feed", f"{RETENTION}s", "--spans", "shared")
    cursor, listed = path("cursor"), path("listed")
    consume = ("changes", "--table", "quiet", "--cursor-file", cursor)
    with open(listed, "w") as out:
        consumer = subprocess.Popen([PROGRAM, *consume, "--follow"], env=f.env, stdout=out)
    try:
        until(90, "the first cursor", lambda: os.path.exists(cursor), 0.5)
        f.must("put", "first", "1", "--table", "quiet")
        until(90, "the first change", lambda: "first" in open(listed).read(), 0.5)
        for i in range(2 * RETENTION + 5):
            if not CONTROL:
                f.must("put", f"key-{i}", "1", "--table", "busy")
            time.sleep(1)
        if consumer.poll() is not None:
            raise NoScene("the consumer ended by itself")
        consumer.send_signal(signal.SIGINT)
        consumer.wait(10)
    finally:
        consumer.kill()
    stopped = time.time()
    f.must("put", "second", "2", "--table", "quiet")
    code, answer = f.run(*consume)
    came = answer.get("error") or [c["key"] for c in answer["changes"]]
    return came != ["second"], (
        f"the feed keeps {RETENTION} s, and the consumer was down for {time.time() - stopped:.1f} s; expected ['second'], and got exit {code}, {came}"
    )


judge(scene)
