#!/usr/bin/env python3
"""Three nodes hold 4.2 million keys. Checkout runs at 45% of what they can do for a few seconds, and each node in turn is
killed and started again. docs/reference/performance.md allows no errors for that. The argument is the size of the cache, which is
small so that the store can be. With 42MiB the Bloom filters are in memory, and with 8MiB most are on the disk.

With five cores or more, each node has one of its own. It needs a quiet machine and 3 GB of memory, and its verdict is noisy.
"""

import os
import re
import subprocess
import sys
import tempfile
import time

from lib.cli import result
from lib.devfleet import Fleet, nodes
from lib.scene import PROGRAM, Json, NoScene, Verdict, cleanups, judge

KEYS = 4_200_000
CALM_SECONDS = 20


class Load:
    """A run of `bench checkout`, whose progress goes to a file."""

    def __init__(self, f: Fleet, flag: str) -> None:
        descriptor, self.path = tempfile.mkstemp(dir=f.dir)
        command = [PROGRAM, "--json", "bench", "checkout", "--items=10000", "--mode=blocking", "--duration=5m", flag]
        self.process = subprocess.Popen(command, env=f.env, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=descriptor)
        cleanups.callback(self.process.kill)

    def progress(self) -> str:
        with open(self.path) as file:
            return file.read()


def seconds_of(load: Load) -> list[tuple[int, int]]:
    """Returns the writes that `bench checkout` has completed in each second so far, and its count of errors."""
    return [(int(writes), int(errors)) for writes, errors in re.findall(r"s +(\d+) writes/s .* errors (\d+)", load.progress())]


def await_seconds(load: Load, count: int) -> None:
    while len(seconds_of(load)) < count:
        if load.process.poll() is not None:
            raise NoScene("the load ended: " + load.progress()[-300:])
        time.sleep(0.1)


def pin(node: Json, cores: list[int]) -> None:
    for _ in range(2):  # A thread may start during the first round.
        for thread in os.listdir(f"/proc/{node['pid']}/task"):
            try:
                os.sched_setaffinity(int(thread), cores)
            except ProcessLookupError:
                pass


def scene() -> Verdict:
    f = Fleet()
    f.up(
        1,
        "--ranges-per-node=2",
        "--memory=1GiB",
        f"--cache-size={sys.argv[1]}",
        "--memtable-size=8MiB",
        "--log-size=128MiB",
        "--steady-after=2s",
        small=False,
    )
    cell = nodes(f).values()
    f.must("bench", "checkout", f"--preload={KEYS}", "--preload-size=1", "--items=1000", "--rate=1000", "--duration", "1s")
    cores = sorted(os.sched_getaffinity(0))
    cores_of_nodes = [cores] * len(cell)
    if len(cores) >= 5:
        cores_of_nodes = [[core] for core in cores[:3]]
        os.sched_setaffinity(0, cores[3:])
    for node, own in zip(cell, cores_of_nodes):
        pin(node, own)

    probe = Load(f, "--clients=2000")
    await_seconds(probe, 15)
    probe.process.kill()
    probe.process.wait()
    rate = sum(writes for writes, _ in seconds_of(probe)[3:15]) // 12 * 45 // 100

    load = Load(f, f"--rate={rate}")
    await_seconds(load, CALM_SECONDS)
    if any(errors for _, errors in seconds_of(load)):
        raise NoScene(f"at {rate} writes/s there were errors before any fault")
    for node, own in zip(cell, cores_of_nodes):
        f.must("dev", "kill", node["name"])
        time.sleep(3)
        if result(f.spawn("dev", "restart", node["name"], prefix=["taskset", "-c", ",".join(map(str, own))]))[0] != 0:
            raise NoScene(node["name"] + " did not restart")
        time.sleep(25)
    errors = [errors for _, errors in seconds_of(load)[CALM_SECONDS:]]
    seen = f"At {rate} writes/s, callers saw {sum(errors)} errors through three restarts. By the second, they were {errors}."
    return any(errors), seen


judge(scene)
