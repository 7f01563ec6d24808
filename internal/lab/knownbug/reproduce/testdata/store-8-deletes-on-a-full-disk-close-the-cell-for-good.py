#!/usr/bin/env python3
"""Deletes on nearly full disks use up the last space with their retry records, after which nothing is ever freed.

Three nodes have a tmpfs of 400 MiB each. Sessions with a ttl fill them until writes are refused. Deletes are still taken, as
the manual says, and clients go on deleting keys that are not there. Then all load ends, every session expires, and every retry
record passes its window, which is a minute here. In the control, there are only 3,000 deletes.
"""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import Fleet, lone_cell, name
from lib.resp import Redis
from lib.scene import CONTROL, NoScene, Verdict, judge, say, within

WINDOW, SESSIONS_LAST, PATIENCE = 60, 130, 75


def free_mib(f: Fleet) -> list[int]:
    return [shutil.disk_usage(disk).free >> 20 for disk in f.disks]


def delete_until_refused(f: Fleet, number: int) -> tuple[int, bool]:
    client, done, refusals, end = Redis(f, name(number)), 0, 0, time.monotonic() + WINDOW
    while refusals < 40 and time.monotonic() < end and not (CONTROL and done):
        taken = client.many([("DEL", f"logged-out-{number}-{done + i}") for i in range(1000)]).count(":0")
        done, refusals = done + taken, 0 if taken else refusals + 1
        time.sleep(0 if taken else 0.2)
    return done, refusals == 40


def scene() -> Verdict:
    f = Fleet()
    f.small_disks("east-1", 400)
    lone_cell(f, 3, "--memory=256MiB", "--log-size=16MiB", "--min-free-space=64MiB", f"--retry-window={WINDOW}s")
    client, expiry, count, refusals = Redis(f, name(1)), time.time() + SESSIONS_LAST, 0, 0
    while refusals < 8:
        if time.time() > expiry - WINDOW:
            raise NoScene("the disks did not fill in time")
        replies = client.many([("SET", f"session-{count + i}", os.urandom(4000), "PXAT", int(expiry * 1000)) for i in range(200)])
        count += 200
        if "disk_full" in replies[-1]:
            refusals += 1
            time.sleep(1)
    say(f"Sessions have filled the disks, and writes are refused. Free: {free_mib(f)} MiB.")
    with ThreadPoolExecutor(3) as pool:
        counts, refused = zip(*pool.map(lambda n: delete_until_refused(f, n), (1, 2, 3)))
    say(f"{sum(counts)} deletes were taken{', and then they were refused too' if all(refused) else ''}. Free: {free_mib(f)} MiB. All load ends.")
    if not CONTROL and not all(refused) and sum(counts) < 1_000_000:
        raise NoScene("the deletes were too slow")
    time.sleep(max(expiry - time.time(), 1.5 * WINDOW))
    say(f"Every session has expired, and every record has passed its window. GET session-0: {client.call('GET', 'session-0')}")
    if within(PATIENCE, lambda: client.call("SET", "order", "x") == "+OK", 3):
        return False, f"expected the cell to take writes again, and it does. Free: {free_mib(f)} MiB"
    say(f"DEL: {client.call('DEL', 'session-1')}")
    f.must("dev", "restart", "east-1")
    time.sleep(10)
    say(f"After a restart of every node, SET: {Redis(f, name(1)).call('SET', 'order', 'x')}")
    return True, f"expected the cell to take writes again; with no live key, it still refuses writes and deletes. Free: {free_mib(f)} MiB"


judge(scene)
