#!/usr/bin/env python3
"""While a standby's cell is down, sessions that expire go on taking the home's disks, until every write is refused.

The home's disks hold 400 MiB each. Sessions of 100 kB last a second, so the live ones never take more than a few MiB. The control
leaves the standby up.
"""

import os
import time

from lib.cli import code_of, problems, settle
from lib.devfleet import BRISK_NODES, Fleet, b64
from lib.scene import CONTROL, NoScene, Verdict, faults, judge, say, within

TOTAL = 220 << 20


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.small_disks("east-1", 400)
    f.up(2, *BRISK_NODES, "--log-size=16MiB", "--backlog-size=16MiB")
    for table in ("sessions", "orders"):
        f.must(f"table create {table} --home east-1 --timeout 60s")
    settle(f)
    if not CONTROL:
        f.must("dev kill west-1")
    east, sent, n, refusals, began = f.addrs["east-1-n1"], 0, 0, 0, time.time()
    while sent < TOTAL and refusals < 15 and time.time() < began + 150:
        n += 1
        status, answer = f.call(
            east, "StoreService/Put", {"table": "sessions", "key": "s%d" % n, "value_bytes": b64(os.urandom(100000)), "ttl": "1s"}
        )
        if status == 200:
            sent, refusals = sent + 100000, 0
        elif answer.get("code") == "disk_full":
            refusals += 1
            time.sleep(1)
        elif status == 400:
            raise NoScene(answer)
        time.sleep(max(0, began + sent / 6e6 - time.time()))
    say("%d MiB of sessions were written, and the load ends. The disks have %s MiB." % (sent >> 20, f.used_mib()))
    if refusals < 15 and sent < TOTAL:
        raise NoScene("the load was too slow")
    time.sleep(3)
    say("expected: with %d live keys, the cell takes an order within 45 s" % len(f.scan("sessions")))
    if within(45, lambda: f.run("put order-1 x --table orders")[0] == 0, 2):
        return faults([])
    code, answer = f.show("put order-1 x --table orders")
    say("The disks have {} MiB. Status: {}".format(f.used_mib(), sorted({p.split(":")[0] for p in problems(f)})))
    if code_of(answer) != "disk_full":
        raise NoScene("the order failed for another reason")
    f.show("cell failover west-1 --max-loss 10m --timeout 30s")
    say(
        "20 s after a failover of the dead cell, an order is %s"
        % ("taken" if within(20, lambda: f.run("put order-1 x --table orders")[0] == 0, 2) else "still refused")
    )
    return faults(["a cell with no live key refuses every write as disk_full"])


judge(scene)
