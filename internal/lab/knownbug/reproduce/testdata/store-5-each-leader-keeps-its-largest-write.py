#!/usr/bin/env python3
"""Each range's leader keeps two buffers as large as its largest write, for its whole term, and no limit counts them.

One client puts a value of 1 MiB in each of 400 tables, and deletes it again at once. The nodes have --memory 256MiB.
In the control, the cell has as many tables, but all 400 values go to one of them.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import Fleet, lone_cell, name, nodes
from lib.resp import Redis
from lib.scene import CONTROL, NoScene, Verdict, judge, say

TABLES, MEMORY_MIB = 400, 256


def resident_mib(pid: int) -> int:
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS")) >> 10


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, f"--memory={MEMORY_MIB}MiB", "--log-size=32MiB")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda i: f.must("table", "create", f"shop-{i}"), range(TABLES)))
    time.sleep(5)
    pids = [node["pid"] for node in nodes(f).values()]
    client, value, peak, before = Redis(f, name(1)), os.urandom(1 << 20), 0, f.elections()
    say(f"{TABLES} empty tables. The nodes hold {[resident_mib(pid) for pid in pids]} MiB.")
    for i in range(TABLES):
        if client.call("AUTH", f"shop-{0 if CONTROL else i}", f.token) != "+OK":
            raise NoScene("cannot choose a table")
        client.store([("catalog", value)])
        client.call("DEL", "catalog")
        peak = max(peak, *map(resident_mib, pids))
        if i % 100 == 99:
            say(f"{i + 1} values were put and deleted. The nodes hold {[resident_mib(pid) for pid in pids]} MiB.")
    time.sleep(10)
    heaps = [round(f.metrics(node)["go_memstats_heap_alloc_bytes"] / 2**20) for node in nodes(f)]
    say(f"Idle, and with no key left, the nodes hold {[resident_mib(pid) for pid in pids]} MiB, with heaps of {heaps}.")
    came = f"the peak was {peak} MiB, and there were {f.elections() - before} elections"
    return peak > 1.2 * MEMORY_MIB, f"expected each node to stay within {MEMORY_MIB} MiB, with one request at a time and no fault; {came}"


judge(scene)
