#!/usr/bin/env python3
"""An MGET of missing keys that nobody touches is refused as contended while other keys are being deleted.

With --control the other client overwrites its keys, and deletes none.
"""

import multiprocessing
import time
from multiprocessing.sharedctypes import Synchronized

from lib.protocols import Error
from lib.scene import CONTROL, Verdict, judge
from lib.servingfleet import ServingFleet


def churn(fleet: ServingFleet, addr: str, deletes: "Synchronized[int]") -> None:
    conn, serial = fleet.redis(addr), 0
    while True:
        keys = [f"session-{serial + i}" for i in range(100)]
        serial += 100
        conn.pipeline([["SET", key, "v"] for key in keys] + [["SET", key, "w"] if CONTROL else ["DEL", key] for key in keys])
        deletes.value = serial


def scene() -> Verdict:
    fleet = ServingFleet(1)
    addrs = [n["addr"] for n in fleet.nodes.values()]
    fork = multiprocessing.get_context("fork")
    deletes = fork.Value("q", 0)
    other = fork.Process(target=churn, args=(fleet, addrs[1], deletes), daemon=True)
    other.start()
    began = time.time()
    try:
        time.sleep(1)
        conn = fleet.redis(addrs[0])
        replies = [conn.do("MGET", *(f"product-{i}" for i in range(3000))) for _ in range(5)]
    finally:
        other.kill()
        other.join()
    refusals = [reply for reply in replies if isinstance(reply, Error) and "contended" in reply]
    print(f"the other client went through {deletes.value / (time.time() - began):.0f} keys a second")
    if refusals:
        print(refusals[0])
        return True, f"{len(refusals)} of 5 MGETs were refused as contended, and none of their keys was ever written"
    return False, "the promise was kept"


judge(scene)
