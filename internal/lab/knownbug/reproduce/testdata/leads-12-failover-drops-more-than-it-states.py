#!/usr/bin/env python3
"""The standby's cell is put back on old disks while a failover waits, and its ranges have no leader until the wait has
passed. The failover exits 0 with the cut-off that it first stated, and has dropped an earlier wait_remote write.

The trigger is the old disks. In the control the cell only restarts."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cli import problems
from lib.devfleet import Fleet
from lib.keys import find_key
from lib.scene import CONTROL, Verdict, judge, until


def scene() -> Verdict:
    f = Fleet()
    f.up(2)
    key, _ = find_key(f, lambda p: p["home"] == "east-1", prefix="order-")
    f.must("put", key, "open", "--wait-remote")
    f.must("dev", "save-disk", "west-1")
    time.sleep(3)
    f.must("put", key, "paid", "--wait-remote")
    written = time.time()
    time.sleep(30)
    f.must("dev", "kill", "east-1")
    age = time.time() - written
    with ThreadPoolExecutor(1) as pool:
        failover = pool.submit(f.run, "cell", "failover", "east-1", "--max-loss", "20s", "--timeout", "90s")
        until(30, "the fence", lambda: "fenced" in json.dumps(f.run("spans")[1]))
        f.must("dev", "kill", "west-1")
        if not CONTROL:
            f.must("dev", "restore-disk", "west-1")
        time.sleep(15)
        f.must("dev", "restart", "west-1")
        code, answer = failover.result()
    print("The failover exited %d: %s" % (code, json.dumps(answer)[:900]))
    time.sleep(10)
    value = f.show("get", key)[1].get("value")
    print("  status:", problems(f))
    return code == 0 and value == "open", "with --max-loss 20s the failover exited %d, and a key written %.0f s before the crash reads %r" % (
        code,
        age,
        value,
    )


judge(scene)
