#!/usr/bin/env python3
"""One node's data files read badly, while clients use another node.

With the argument `sector`, 4 KiB of one file give EIO. Within 150 s the node must have set its store aside and stopped
restarting, or have lost its replicas to the spare node. With `slow`, each read takes 3 s, and writes and syncs stay quick.
From 10 s later the node must lead nothing, or at most 5% of the writes may fail.
"""

import glob
import os
import random
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from lib.baddisk import BadDisk
from lib.cli import settle
from lib.devfleet import Fleet
from lib.resp import Redis
from lib.scene import Json, NoScene, Verdict, cleanups, judge, say, until, within

VICTIM, HEALTHY = "east-1-n1", "east-1-n2"


class Cell(Fleet):
    def __init__(self, nodes: int, ranges_per_node: int, keys: int, size: int) -> None:
        super().__init__()
        self.keys, self.done = keys, threading.Event()
        self.store = f"{self.env['CELLSTONE_DIR']}/data/{VICTIM}/store"
        self.up(1, "--memory=256MiB", "--no-cgroups", f"--ranges-per-node={ranges_per_node}", nodes=nodes, small=False)
        cleanups.callback(self.done.set)
        redis = Redis(self, HEALTHY)
        for first in range(0, keys, 500):
            pipeline = [("SET", f"key-{i}", os.urandom(size)) for i in range(first, first + 500)]
            until(20, "the keys to be written", lambda: not redis.errors(pipeline))
        time.sleep(5)
        settle(self)

    def any_key(self) -> str:
        return f"key-{random.randrange(self.keys)}"

    def keep_calling(self, step: Callable[[Redis], None]) -> None:
        def repeat(redis: Redis) -> None:
            while not self.done.is_set():
                step(redis)

        threading.Thread(target=repeat, args=(Redis(self, HEALTHY),), daemon=True).start()

    def victim(self) -> Json:
        """Returns what status says of the node, and whether the cell is settled."""
        status = self.run("status")[1]
        return next((n for n in status.get("nodes", []) if n["name"] == VICTIM), {}) | {"settled": status.get("settled")}

    def restarts(self) -> int:
        return Path(self.env["CELLSTONE_DIR"], "logs", VICTIM + ".log").read_bytes().count(b"starting afresh")


def sector() -> Verdict:
    cell = Cell(nodes=4, ranges_per_node=2, keys=400_000, size=60)

    def shop(redis: Redis) -> None:
        redis.errors([*(("SET", cell.any_key(), os.urandom(60)) for _ in range(20)), *(("GET", cell.any_key()) for _ in range(20))])
        time.sleep(0.02)

    cell.keep_calling(shop)
    cell.must("dev", "stop", VICTIM)
    path = max(glob.glob(cell.store + "/*.sst"), key=os.path.getsize)
    block = os.path.getsize(path) // 10 // 4096 * 4096
    BadDisk([path]).unreadable = range(block, block + 4096)
    cell.run("dev", "restart", VICTIM, "--timeout=5s")
    until(60, "the node to read the block", cell.restarts)

    def repaired() -> bool:
        before = cell.restarts()
        time.sleep(15)
        node = cell.victim()
        say(cell.restarts(), "restarts:", node)
        rebuilt = os.path.exists(cell.store + ".damaged") and cell.restarts() == before
        return bool(node["settled"]) and (rebuilt or node.get("replicas") == 0)

    if within(150, repaired):
        return False, f"the node's replicas were rebuilt after {cell.restarts()} restarts"
    return True, f"the node has restarted {cell.restarts()} times, and nothing was rebuilt"


def slow() -> Verdict:
    cell = Cell(nodes=3, ranges_per_node=4, keys=200_000, size=1000)
    cell.must("dev", "stop", VICTIM)
    disk = BadDisk(glob.glob(cell.store + "/*.sst") + glob.glob(cell.store + "/*.blob"))
    cell.must("dev", "restart", VICTIM)
    until(90, "the node to lead again", lambda: (node := cell.victim())["settled"] and node["leaders"] >= 2, 1)
    calls: list[tuple[float, bool]] = []  # When each began, and whether it failed.

    def shop(redis: Redis) -> None:
        began = time.monotonic()
        calls.append((began, bool(redis.errors([("SET", cell.any_key(), os.urandom(1000))]))))
        time.sleep(max(0, began + 2 * random.random() - time.monotonic()))

    for _ in range(100):
        cell.keep_calling(shop)
    time.sleep(8)
    disk.delay, fault, led = 3, time.monotonic(), False
    for _ in range(8):
        time.sleep(5)
        say(node := cell.victim())
        led = led or time.monotonic() > fault + 10 and node.get("leaders") != 0
    cell.done.set()
    time.sleep(3)
    disk.delay = 0
    failed = [failed for began, failed in calls if fault + 10 <= began < fault + 40]
    if not failed:
        raise NoScene("no call ended")
    return led and sum(failed) > 0.05 * len(failed), f"{sum(failed)} of {len(failed)} writes failed, and the node {'led' if led else 'did not lead'}"


judge({"sector": sector, "slow": slow}[sys.argv[1]])
