#!/usr/bin/env python3
"""A node whose disk fails for a while starts afresh, with the same pid. It never reaps the tasks that end meanwhile, and is named "exe".

In the control the disk does not fail.
"""

import subprocess
import time
from pathlib import Path

from lib.devfleet import Fleet
from lib.scene import CONTROL, Verdict, judge, within


def zombies_of(parent: int) -> int:
    states = subprocess.run(["ps", "-o", "stat=", "--ppid", str(parent)], capture_output=True, text=True).stdout.split()
    return sum(state.startswith("Z") for state in states)


def scene() -> Verdict:
    f = Fleet()
    f.up(1, small=False)
    f.must("job", "run", "--name=shop", "--service", "--pool=checkout", "--count=9", "--wait", "--timeout=30s", "--", "sleep", "300")
    node = f.must("status")["nodes"][0]
    name = Path(f"/proc/{node['pid']}/comm")
    before = name.read_text().strip()
    if not CONTROL:
        f.must("dev", "disk", node["name"], "--fail-syncs")
    for i in range(18):  # Longer than a lease.
        f.run("put", f"order-{i}", "paid")
        time.sleep(1)
    f.must("dev", "heal")
    f.must("node", "wait", node["name"], "--timeout", "60s")
    f.must("job", "stop", "shop")
    within(15, lambda: zombies_of(node["pid"]) == 0)
    zombies, after = zombies_of(node["pid"]), name.read_text().strip()
    return zombies > 0 or after != before, f"the node has {zombies} dead children, and is named {after!r}, where it was {before!r}"


judge(scene)
