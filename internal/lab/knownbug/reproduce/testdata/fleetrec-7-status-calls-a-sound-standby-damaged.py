#!/usr/bin/env python3
"""During a drain, status says that a new standby has lost writes, though no node has failed and no disk was touched.

One cell is 150 ms from the directory, and status is asked all the while. The control drains nothing.
"""

import threading
import time

from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Verdict, faults, judge, say


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    for n in range(4):
        f.must("table create t%d --timeout 60s" % n)
    f.must("dev up --detach --netem=false --timeout 90s", tries=1)  # This waits until the fleet has settled.
    f.must("dev link east-1 directory --delay 150ms")
    reports: list[list[str]] = []
    asked, done = [], threading.Event()

    def watch() -> None:
        while not done.is_set():
            status = f.run("status")[1]
            asked.append(1)
            if any(stream.get("damaged") for stream in status.get("streams") or []):
                reports.append([p["message"] for p in status["problems"] if p["code"] == "stream_broken"])

    watchers = [threading.Thread(target=watch, daemon=True) for _ in range(3)]
    for watcher in watchers:
        watcher.start()
    end = time.time() + (20 if CONTROL else 120)
    while time.time() < end and not reports:
        if CONTROL:
            time.sleep(1)
        else:
            f.run("cell drain west-1 --timeout 40s")
            f.run("cell failback west-1 --timeout 40s")
    done.set()
    for watcher in watchers:
        watcher.join()
    say("expected: no stream is `damaged`; came: %d of %d answers had one" % (len(reports), len(asked)))
    return faults([f"status said: {reports[0]}"] if reports else [])


judge(scene)
