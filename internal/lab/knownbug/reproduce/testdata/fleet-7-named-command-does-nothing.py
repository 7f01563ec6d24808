#!/usr/bin/env python3
"""A home restarts while its link to the standby is cut, so it waits, and names `cell failover` of the standby. If that cell
was failed over before, has returned and has not been failed back, the command exits 0 and the wait goes on.

The trigger is the earlier failover. The control leaves it out."""

from lib.devfleet import Fleet
from lib.keys import find_key
from lib.scene import CONTROL, Verdict, judge, until


def scene() -> Verdict:
    f = Fleet()
    f.up(2)
    key, _ = find_key(f, lambda p: p["home"] == ("east-1" if CONTROL else "west-1"))
    if not CONTROL:
        f.must("cell", "failover", "west-1", "--max-loss", "1m")
    until(60, "a standby", lambda: f.run("put", key, "paid", "--wait-remote")[0] == 0)
    f.must("dev", "cut", "east-1", "--from", "west-1")
    f.must("dev", "restart", "east-1")
    advice = lambda: "cell failover west-1" in str(f.run("get", key, "--timeout", "3s")[1])
    until(40, "east-1 to name the command", advice)
    f.show("get", key, "--timeout", "3s")
    f.must("cell", "failover", "west-1", "--max-loss", "2m", "--partial")
    print("`cell failover west-1` has exited 0.")
    if f.show("get", key, "--timeout", "30s")[0] != 0:
        return True, "the command that the wait names exits 0, and the span stays closed"
    return False, "the command ends the wait"


judge(scene)
