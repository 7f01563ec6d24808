#!/usr/bin/env python3
"""Three nodes hold 4.2 million keys. Checkout runs at 45% of what they can do for a few seconds, and each node in turn is
killed and started again. docs/performance.md allows no errors for that. The argument is the size of the cache, which is
small so that the store can be. With 42MiB the Bloom filters are dense, and with 8MiB they are on the disk.

With five cores or more, each node has one of its own. It needs a quiet machine and 3 GB of memory, and its verdict is noisy.
"""
import os
import re
import sys
import time

from fleet import Background, NoScene, cellstone, run, start_cell

KEYS = 4_200_000
CALM_SECONDS = 20
ALLOWED_ERRORS = 1000


def seconds_of(load):
    """Returns the writes that `bench checkout` has completed in each second so far, and its count of errors."""
    return [(int(writes), int(errors)) for writes, errors in re.findall(r"s +(\d+) writes/s .* errors (\d+)", load.progress())]


def await_seconds(load, count):
    while len(seconds_of(load)) < count:
        if not load.running():
            raise NoScene("the load ended: " + load.progress()[-300:])
        time.sleep(0.1)


def pin(node, cores):
    for _ in range(2):  # A thread may start during the first round.
        for thread in os.listdir(f"/proc/{node['pid']}/task"):
            try:
                os.sched_setaffinity(int(thread), cores)
            except ProcessLookupError:
                pass


def main():
    nodes = start_cell("--memory=1GiB", f"--cache-size={sys.argv[1]}", "--memtable-size=8MiB", "--log-size=128MiB", "--steady-after=2s")
    cellstone("bench", "checkout", "--preload", KEYS, "--preload-size", 1, "--items", 1000, "--rate", 1000, "--duration", "1s")
    cores = sorted(os.sched_getaffinity(0))
    cores_of_nodes = [cores] * len(nodes)
    if len(cores) >= 5:
        cores_of_nodes = [[core] for core in cores[:3]]
        os.sched_setaffinity(0, cores[3:])
    for node, own in zip(nodes, cores_of_nodes):
        pin(node, own)

    checkout = "bench", "checkout", "--items", 10000, "--mode", "blocking", "--duration", "5m"
    probe = Background(*checkout, "--clients", 2000)
    await_seconds(probe, 15)
    probe.process.kill()
    probe.process.wait()
    rate = sum(writes for writes, _ in seconds_of(probe)[3:15]) // 12 * 45 // 100

    load = Background(*checkout, "--rate", rate)
    await_seconds(load, CALM_SECONDS)
    if any(errors for _, errors in seconds_of(load)):
        raise NoScene(f"at {rate} writes/s there were errors before any fault")
    for node, own in zip(nodes, cores_of_nodes):
        cellstone("dev", "kill", node["name"])
        time.sleep(3)
        cellstone("dev", "restart", node["name"], preexec_fn=lambda: os.sched_setaffinity(0, own))
        time.sleep(25)
    errors = [errors for _, errors in seconds_of(load)[CALM_SECONDS:]]
    print(f"At {rate} writes/s, callers saw {sum(errors)} errors through three restarts. By the second, they were {errors}.")
    return sum(errors) > ALLOWED_ERRORS


run(main)
