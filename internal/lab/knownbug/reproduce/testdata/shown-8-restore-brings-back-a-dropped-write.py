#!/usr/bin/env python3
"""A backup holds writes that a failover then drops. After the next increment, a restore of that moment has them, unmarked.

The table has no feed. In the control it has one.
"""

from lib.cli import code_of, settle
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, NoScene, Verdict, faults, judge, path, say


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("table create orders --home east-1 --timeout 60s" + (" --feed 1h" if CONTROL else ""))
    settle(f)
    standby = f.must("locate {a}kept --table orders")["standby"]
    f.must("put {a}kept x --table orders --wait-remote")
    backup = "backup create {} --incremental --timeout 100s".format(path("backup"))
    f.must(backup)
    f.must("dev cut east-1 --from " + standby)
    f.must("put {a}dropped x --table orders")
    third = ({"west-1", "north-1"} - {standby}).pop()
    cut = f.must(backup + " --addr {} --token {}".format(f.addrs[third + "-n1"], f.token))["cut"]
    f.must("dev kill east-1")
    f.must("cell failover east-1 --max-loss 5m --timeout 60s")
    if "{a}dropped" in f.scan("orders"):
        raise NoScene("the failover kept the write")
    f.must("dev heal")
    f.must("dev restart east-1")
    f.show(backup)
    f.must("cell failback east-1 --timeout 60s")
    say("expected: a restore of the second backup's moment lacks the dropped write, or is refused")
    code, answer = f.show("backup restore {} --table orders --as before --at {}".format(path("backup"), cut))
    if code_of(answer) == "time_not_covered":
        return faults([])
    if code:
        raise NoScene(answer)
    say("it said {!r}, and has {}".format(answer["stderr"], sorted(f.scan("before"))))
    return faults(["the restore has the write that the failover dropped"] if "{a}dropped" in f.scan("before") else [])


judge(scene)
