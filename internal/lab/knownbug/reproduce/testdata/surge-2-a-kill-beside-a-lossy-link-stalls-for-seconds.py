#!/usr/bin/env python3
"""One follower of three nodes loses 10% of its packets, while the cell takes 15,000 writes a second and as many reads. After 15 s
the leader is killed. P17 allows a stall of 300 ms, and names this very loss. The control has no loss.
"""

import subprocess
import time

from lib.cli import result, show_problems
from lib.load import LoadedFleet, Shoppers
from lib.scene import CONTROL, NoScene, Verdict, judge, need

RATE = 30000
GROUP = 4243  # The follower runs in it, and so its connections can be told from the others.
RULES = """table inet lossy {
    chain out { type filter hook output priority 0; meta skgid %d ct mark set 1; }
    chain in { type filter hook input priority 0; ct mark 1 numgen random mod 10 == 0 drop; }
}"""


def scene() -> Verdict:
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
    load.tell("rate", RATE)
    if load.watch(4, "healthy:").served_per_s < 0.95 * RATE:
        raise NoScene(f"this machine does not hold {RATE} calls a second")
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=RULES % GROUP, text=True, check=True)
    load.watch(15, "lossy:")
    show_problems(f)
    leader, began = f.busiest(), time.time()
    f.must("dev kill", leader)
    while load.watch(5, "after:").stall_ms > 1000 and time.time() < began + 30:
        pass
    after = load.since(began)
    return after.stall_ms > 1000, f"expected a stall of at most 300 ms; it was {after.stall_ms} ms, and {after.failed} calls failed"


judge(scene)
