#!/usr/bin/env python3
"""A whole cell restarts with its clocks an hour ahead, while the others have the true time.

Its nodes are asked for cart ids, and for holds of 5 s in another cell. The control restarts it with right clocks.
"""

import json
import threading
import time

from lib.cli import settle
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, NoScene, Verdict, faults, judge, say


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("inventory create default --timeout 60s")
    settle(f)
    f.must("stock add mug --by 100000 --request-id first")
    west, nodes = f.addrs["west-1-n1"], [f.addrs["east-1-n%d" % n] for n in (1, 2, 3)]
    lines, ids, holds, done = [{"item": "mug", "quantity": 1}], [], [], threading.Event()
    good = [f.call(west, "InventoryService/NewCartId", {"cell": "west-1"})[1]["id"] for _ in range(600)]
    f.call(west, "InventoryService/Place", {"id": good.pop(), "lines": lines})
    f.must("dev kill --machine east-1")
    if not CONTROL:
        f.must("dev clock east-1 1h")

    def make(node: str) -> None:
        while not done.wait(0.05):
            if id := f.call(node, "InventoryService/NewCartId", {"cell": "west-1"}, 2)[1].get("id"):
                ids.append((time.time(), id))

    def hold(node: str) -> None:
        while not done.wait(0.05) and len(good) > 3:
            id = good.pop()
            status, answer = f.call(node, "InventoryService/Hold", {"id": id, "lines": lines, "hold_for": "5s"}, 2)
            if status == 0:
                good.append(id)
            elif answer.get("applied"):
                holds.append((time.time(), id))

    threads = [threading.Thread(target=job, args=(node,), daemon=True) for node in nodes for job in (make, hold)]
    for thread in threads:
        thread.start()
    f.must("dev restart east-1")
    began = time.time()
    time.sleep(12)
    done.set()
    for thread in threads:
        thread.join()
    time.sleep(20)
    if not ids or not holds:
        raise NoScene("the restarted cell did not answer")
    refused = [
        (at, answer)
        for at, id in ids
        if (answer := f.call(west, "InventoryService/Hold", {"id": id, "lines": lines})[1]).get("code") == "bad_request"
    ]
    late = [(at, answer) for at, id in holds if "HELD" in json.dumps(answer := f.call(west, "InventoryService/GetCart", {"id": id})[1]).upper()]
    say("expected: every id can be used, and every hold of 5 s has ended after 20 s")
    wrong = []
    for found, all, what in ((refused, ids, "ids are refused as invalid"), (late, holds, "holds still stand")):
        if found:
            say(f"from {found[0][0] - began:.1f} to {found[-1][0] - began:.1f} s after the restart: {found[0][1]}")
            wrong.append("%d of %d %s" % (len(found), len(all), what))
    return faults(wrong)


judge(scene)
