#!/usr/bin/env python3
"""Three nodes serve half of the most that they can, and their leader has the fault that the first argument names. With --lossy,
one follower has been losing 10% of its packets for 15 s by then. No stall may be longer than P17 allows, and the whole load
must be served again while the fault lasts.
"""

import subprocess
import sys
import time

from lib.cli import result, show_problems
from lib.load import LoadedFleet, Shoppers
from lib.scene import NoScene, Verdict, judge, need, say

# Each fault's command, and the stall that P17 allows it, in milliseconds.
FAULTS = {
    "kill": ("dev kill {}", 150),
    "stop": ("dev stop {}", 50),
    "pause": ("dev pause {}", 300),
    "cut": ("dev cut {}", 300),
    "hung-disk": ("dev disk {} --hang", 2000),
}
LOSSY = "--lossy" in sys.argv
LOSSY_STALL_MS = 300
LEAST_RATE = 30000

GROUP = 4243  # The follower runs in it, and so its connections can be told from the others.
RULES = """table inet lossy {
    chain out { type filter hook output priority 0; meta skgid %d ct mark set 1; }
    chain in { type filter hook input priority 0; ct mark 1 numgen random mod 10 == 0 drop; }
}"""


def top_rate(load: Shoppers) -> int:
    """Raises the load by a quarter at a time, and returns the last rate that was served in full."""
    held, rate = 0, LEAST_RATE
    while True:
        load.tell("rate", rate)
        time.sleep(1)
        stretch = load.watch(2, f"{rate} calls a second:")
        if stretch.failed or stretch.served_per_s < 0.95 * rate:
            return held
        held, rate = rate, rate * 5 // 4


def scene() -> Verdict:
    command, limit_ms = FAULTS[sys.argv[1]]
    if len(subprocess.check_output("ip -o link show up".split()).splitlines()) > 1:
        raise NoScene("this needs a network namespace of its own")
    # Packets of the usual size, each of which is lost by itself.
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1".split(), check=True)
    f = LoadedFleet()
    f.up(1, small=False)
    follower = min(set(f.addrs) - {f.busiest()})
    f.must("dev stop", follower)
    need(result(f.spawn("dev restart", follower, prefix=["setpriv", f"--regid={GROUP}", "--clear-groups"]))[0] == 0, "the follower restart")
    time.sleep(3)
    load = Shoppers(f, f.addrs)
    rate = max(LEAST_RATE, top_rate(load) // 2)
    load.tell("rate", rate)
    time.sleep(5)
    if load.watch(4, "healthy:").served_per_s < 0.95 * rate:
        raise NoScene(f"this machine does not hold {rate} calls a second")
    if LOSSY:
        limit_ms = max(limit_ms, LOSSY_STALL_MS)
        subprocess.run(["nft", "-f", "-"], input=RULES % GROUP, text=True, check=True)
        load.watch(15, "lossy:")
    show_problems(f)
    leader, began = f.busiest(), time.time()
    need(not LOSSY or leader != follower, "the lossy node follow")
    say(command.format(leader))
    f.must(command.format(leader))
    load.watch(6, "after:")
    later = load.watch(4, "later:")
    stall_ms = load.since(began).stall_ms
    broken = stall_ms > limit_ms or later.failed > 0 or later.served_per_s < 0.95 * rate
    return (
        broken,
        f"at {rate} calls a second, expected a stall of at most {limit_ms} ms and then no failed call; it was {stall_ms} ms, and then {later}",
    )


judge(scene)
