#!/usr/bin/env python3
"""Blocking callers with a deadline of 1 s try up to ten times, at a rate that takes about 55% of their cores. The cell stands still
eight times for 280 ms, which P17 allows. No call should fail. The control has no stalls. It needs nine quiet cores.
"""

import os
import signal
import time

from lib.cli import result
from lib.devfleet import nodes
from lib.load import LoadedFleet
from lib.scene import CONTROL, Json, Verdict, judge, say

STALLS, STALL, APART, QUIET = 8, 0.28, 1.5, 6


def bench(f: LoadedFleet, rate: float, seconds: float, stalls: int = 0) -> Json:
    pids = [node["pid"] for node in nodes(f).values()]
    load = f.spawn("bench checkout --mode=blocking --retries=9 --items=20000", f"--rate={rate:.0f}", f"--duration={seconds:.0f}s")
    time.sleep(3)
    for _ in range(stalls):
        for action, wait in (signal.SIGSTOP, STALL), (signal.SIGCONT, APART - STALL):
            for pid in pids:
                os.kill(pid, action)
            time.sleep(wait)
    _, figures = result(load)
    say("{offered_per_s} writes/s: callers on {load_cores:.1f} cores; {caller_errors} calls failed {refused_by}".format(**figures))
    return figures


def scene() -> Verdict:
    f = LoadedFleet()
    f.up(1, small=False)
    rate = 10000.0 * len(f.load_cores)
    for _ in range(2):
        figures = bench(f, rate, 4)
        rate *= min(0.55 * len(f.load_cores) / figures["load_cores"], 0.6 * len(f.node_cores) / figures["server_cores"], 2)
    refused = 0
    for _ in range(4):
        figures = bench(f, rate, 3 + STALLS * APART + QUIET, 0 if CONTROL else STALLS)
        refused += sum(count for by, count in figures["refused_by"].items() if by.startswith("client_"))
        if refused > 1000:
            break
    return refused > 1000, f"expected no failed call; the client refused {refused} by itself"


judge(scene)
