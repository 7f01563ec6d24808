#!/usr/bin/env python3
"""Writes that wait time out, with no end, although their standby is up and has each of them at once.

North-1 is cut off, is failed over, and returns. It still stands by for a span of east-1, whose next standby is being filled in
west-1. Then west-1 dies, and later the directory. The control fails north-1 back first.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import BRISK_NODES, Fleet, b64
from lib.scene import CONTROL, NoScene, Verdict, faults, judge, say, until


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES, "--backfill-rate=128KiB")
    f.must("table create orders --home east-1 --timeout 60s")
    f.must("dev up --detach --netem=false --timeout 90s", tries=1)  # This waits until the fleet has settled.
    east = f.addrs["east-1-n1"]

    def fill(n: int) -> None:
        f.call(east, "StoreService/Put", {"table": "orders", "key": "k%d" % n, "value": b64(os.urandom(48000))})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill, range(300)))
    key = next("k%d" % n for n in range(40) if f.must("locate k%d --table orders" % n)["standby"] == "north-1")
    f.must("dev cut north-1")
    f.must("cell failover north-1 --max-loss 5m --timeout 40s")
    f.must("dev heal")
    until(60, "a backfill", lambda: any(b["table"] == "orders" and (b.get("done") or 0) > 0.05 for b in f.must("status").get("backfills") or []))
    if CONTROL:
        f.must("cell failback north-1 --timeout 60s")
    time.sleep(3)
    f.must(f"put {key} before --table orders --wait-remote")
    if f.must(f"locate {key} --table orders")["standby"] != "north-1":
        raise NoScene("the backfill has ended")

    f.must("dev kill west-1")
    say("west-1 is dead; expected: writes that wait for north-1 succeed, at the latest once the backfill is given up after 15 s")
    wrong = []
    for n in range(8):
        code, answer = f.run("put %s v%d --table orders --wait-remote --timeout 3s" % (key, n))
        copy = f.run(f"get {key} --table orders --remote")[1]
        say("put v%d exits %d; %s has %s" % (n, code, copy.get("cell"), copy.get("value")))
        if code == 0:
            break
        time.sleep(7)
    else:
        if copy.get("value") != "v7":
            raise NoScene("the standby does not follow")
        wrong.append("70 s later, writes that wait still time out, and the standby has them")

    f.must("dev kill directory")
    time.sleep(12)
    say("the directory is dead too; expected: the home serves, since it reaches its standby")
    if f.show(f"get {key} --table orders")[1].get("error", {}).get("code") == "no_lease":
        wrong.append("without the directory, the home has no lease beside its standby")
    return faults(wrong)


judge(scene)
