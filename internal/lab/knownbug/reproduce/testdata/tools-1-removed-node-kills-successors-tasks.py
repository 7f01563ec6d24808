#!/usr/bin/env python3
"""A removed node that is switched on again kills the tasks of the node that now has its name.

The old machine is started up to 20 times, on a core that is busy, as a booting machine's is. It exits with 2, but first it checks in
with the scheduler, which gives up the lease of the healthy task. The cell has no TLS. In the control the new machine has another name.
"""

import os
import subprocess
import sys
import time

from lib.handfleet import HandFleet
from lib.scene import CONTROL, NoScene, Verdict, judge, until, within

JOIN = [f"127.10.{i}.1:7400" for i in (1, 2, 3)]
NEW_ADDR = "127.10.1.3:7400"


def start(f: HandFleet, machine: str, name: str, addr: str, domain: str, pool: str) -> None:
    f.settings[machine] = {**f.common, "name": name, "data-dir": f"{f.dir}/{machine}", "listen": addr, "domain": domain, "pool": pool}
    f.start(machine)


def task_processes() -> bytes:
    """The script has process IDs of its own, so this finds no other fleet's."""
    return subprocess.run(["pgrep", "-xf", "sleep 3600"], capture_output=True).stdout


def successor_is_live(f: HandFleet) -> bool:
    return any(n["addr"] == NEW_ADDR and n["state"] == "live" for n in f.must("status")["nodes"])


def scene() -> Verdict:
    f = HandFleet()
    f.common.update({"insecure": True, "node-secret": "a-secret-for-this-test", "join": JOIN, "task-cpu": 2, "task-memory": "1GiB"})
    f.env.update(CELLSTONE_ADDR=",".join(JOIN), CELLSTONE_TOKEN="a-token-for-this-test")
    f.prefix = ["env", "CELLSTONE_TOKEN=a-token-for-this-test"]
    for i, addr in enumerate(JOIN, 1):
        start(f, f"n{i}", f"n{i}", addr, f"rack-{i}", "checkout")
    start(f, "old", "b1", "127.10.1.2:7400", "rack-1", "batch")
    f.must("cell", "init", "--nodes", "4", "--timeout", "90s")
    f.must("node", "wait", "b1", "--timeout", "1m")
    time.sleep(2)
    f.kill("old")
    f.must("node", "remove", "b1")

    start(f, "new", "b3" if CONTROL else "b1", NEW_ADDR, "rack-1", "batch")
    until(30, "the new machine", lambda: successor_is_live(f))
    time.sleep(3)
    f.must("job", "run", "--name", "service", "--pool", "batch", "--service", "--wait", "--timeout", "1m", "--", "sleep", "3600")
    before = until(30, "the task", task_processes)
    time.sleep(3)

    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    busy = [subprocess.Popen([*one_core, sys.executable, "-c", "while True: pass"]) for _ in range(2)]
    f.prefix += one_core
    for _ in range(20):
        f.start("old")
        f.processes["old"].wait(30)
        time.sleep(0.3)
        if f.must("job", "status", "service")["tasks"][0].get("reason"):
            break
    for process in busy:
        process.kill()
    killed = within(16, lambda: task_processes() != before)
    if not successor_is_live(f):
        raise NoScene("the new machine is not live")
    if killed:
        return True, "the task on the healthy new machine was killed"
    return False, "the task ran on"


judge(scene)
