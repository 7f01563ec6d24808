#!/usr/bin/env python3
"""A value that needs over 3 s to cross a link can never be read or written, whatever the deadline.

A node of one cell is asked for a value of 1 MiB whose home is another cell, over a healthy link of 2 Mbit/s. The value needs 4.3 s,
and the call is given 25 s. With --control the value has 400 KiB.
"""

import time

from lib.scene import CONTROL, NoScene, Verdict, judge
from lib.servingfleet import ServingFleet

PATIENT = {"Connect-Timeout-Ms": "25000"}


def scene() -> Verdict:
    value = "x" * ((400 if CONTROL else 1024) << 10)
    fleet = ServingFleet(3)
    where = fleet.must("locate", "{doc}large")
    far = next(n for n in fleet.nodes.values() if n["cell"] not in (where["home"], where["standby"], "directory"))
    for key, text in (("{doc}large", value), ("{doc}small", "1")):
        if fleet.call("Put", {"key": key, "value": text, "wait_remote": True})[0] != 200:
            raise NoScene("cannot store the values")
    fleet.must("dev", "link", where["home"], far["cell"], "--rate", "2mbit", "--delay", "20ms")
    time.sleep(1)
    if fleet.call("Get", {"key": "{doc}small"}, far["addr"])[0] != 200:
        raise NoScene("the link does not work")

    failed = []
    for method, body in (("Get", {"key": "{doc}large"}), ("Put", {"key": "{doc}large", "value": value})):
        began = time.time()
        status, _, answer = fleet.call(method, body, far["addr"], PATIENT)
        print(f"{method} of {len(value)} bytes: {status} after {time.time() - began:.1f} s {answer.get('message', '')}")
        if status != 200:
            failed.append(method)
        time.sleep(2)
    if failed:
        return True, f"{' and '.join(failed)} failed for 25 s, on a link that carries the value in 4.3 s"
    return False, "the promise was kept"


judge(scene)
