#!/usr/bin/env python3
"""A lost task stays queued in its full cell, although another cell is idle.

The home's standby is down, so a job that has never run cannot leave the home. It is ahead in the queue, and the idle
cell's room is counted for it again and again. The control has no such job: the lost task then gets a remote lease.
"""

import time

from lib.jobfleet import JobFleet, region
from lib.scene import CONTROL, NoScene, Verdict, judge, say, until, within


def scene() -> Verdict:
    f = JobFleet()
    f.up(3, batch=2)
    first = f.find_name("victim", lambda a: True)
    victim, home, standby = first["name"], first["home"], first["standby"]
    (idle,) = {"east-1", "west-1", "north-1"} - {home, standby}
    waiting = f.find_name("waiting", lambda a: (a["home"], a["standby"]) == (home, standby))["name"]
    fillers = {c: f.find_name("fill-" + c, lambda a: a["home"] == c)["name"] for c in (home, standby, idle)}

    f.submit(name=victim, kind="service", cpu=3)
    (task,) = f.await_running(victim)
    if task["cell"] != home:
        raise NoScene("the task did not start in its home")
    for cell, name in fillers.items():
        count = 1 if cell == home else 2
        f.submit(name=name, count=count, cpu=4, region=region(cell), command="until [ -e %s/end-%s ]; do sleep 0.5; done" % (f.shared, cell))
        f.await_running(name, count)
    if not CONTROL:
        f.submit(name=waiting, count=2, cpu=4, priority=60)
    say("the fleet is full; the home is %s, and its standby %s now dies" % (home, standby))
    f.must("dev", "kill", "--machine", standby)
    time.sleep(5)
    open("%s/end-%s" % (f.shared, idle), "w").close()
    until(30, "the work of %s to end" % idle, lambda: [t["state"] for t in f.tasks(fillers[idle])] == ["succeeded"] * 2)
    time.sleep(3)

    say("%s is idle; the machine %s now dies" % (idle, task["node"]))
    f.must("dev", "kill", "--machine", task["node"])
    fault = time.time()
    again = within(60, lambda: [t for t in f.running(victim) if t["lease_epoch"] > task["lease_epoch"]])
    took = time.time() - fault
    if again:
        return took > 30, "the lost task ran again on %s after %.1f s" % (again[0]["node"], took)
    (free,) = [c["load"]["pools"]["batch"]["free"]["cpu"] for c in f.must("status")["cells"] if c["name"] == idle]
    say("the task's reason: %s" % f.tasks(victim)[0].get("reason"))
    if free < 3:
        return False, "the job that was ahead has taken the room, so the lost task is rightly queued"
    return True, "the lost task is still queued after %.0f s, while %s has %s free CPU" % (took, idle, free)


judge(scene)
