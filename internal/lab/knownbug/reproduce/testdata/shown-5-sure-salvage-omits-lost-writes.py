#!/usr/bin/env python3
"""A salvage of an old home is exact by its own account, while the new home is silent on old disks and lacks more writes.

East-1 is failed over. It returns while the two other cells are being put back to disks from before the last ten orders. The salvage is asked
before they start, and again once the new home has been adopted. The control leaves their disks alone.
"""

import json
import time

from lib.cli import problems, settle
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Json, Verdict, faults, judge, say, until


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("table create orders --home east-1 --timeout 60s")
    settle(f)
    home = f.must("locate {a} --table orders")["standby"]
    others = "west-1 north-1"
    f.must("dev save-disk " + others)
    for n in range(10):
        until(40, "a write", lambda: f.run("put {a}%d x --table orders --wait-remote" % n)[0] == 0)
    settle(f)
    f.must("dev cut east-1")
    f.must("put {a}late x --table orders")
    f.must("dev kill east-1")
    f.must("dev heal")
    f.must("cell failover east-1 --max-loss 5m --timeout 60s")
    until(
        90, "east-1 to stand by for nothing", lambda: not any("east-1" in (s.get("standby"), s.get("incoming")) for s in f.must("spans")["spans"]), 1
    )
    time.sleep(5)
    east = " --addr {} --token {}".format(f.addrs["east-1-n1"], f.token)

    def salvage(when: str) -> Json:
        code, answer = f.run("cell salvage east-1 --timeout 20s" + east)
        answer["writes"] = [w["key"] for w in answer.get("writes") or []]
        say("the salvage, %s: exit %d %s" % (when, code, json.dumps(answer)[:400]))
        return answer if code == 0 and not answer["uncertain"] else None

    f.must("dev kill " + others)
    if not CONTROL:
        f.must("dev restore-disk " + others)
    f.must("dev restart east-1")
    time.sleep(10)
    sure = salvage("while the new home is silent")
    f.must("dev restart " + others)
    sure = salvage("once it has restarted") or sure
    if not CONTROL:
        until(40, "went_back", lambda: any(p.startswith("went_back") for p in problems(f)))
        sure = salvage("once status says went_back") or sure
        f.must(f"cell adopt {home} --timeout 40s")
    keys = ["{a}%d" % n for n in range(10)] + ["{a}late"]
    until(40, "the new home to serve", lambda: f.run("get {a}0 --table orders")[0] in (0, 1))
    lost = [key for key in keys if f.run(f"get {key} --table orders")[0] == 1]
    salvage("once it serves")
    say("expected: a list that is not uncertain has all %d lost writes" % len(lost))
    omitted = [key for key in lost if sure and key not in sure["writes"]]
    return faults(["a salvage that exited 0, and was not uncertain, left out %d of %d lost writes" % (len(omitted), len(lost))] if omitted else [])


judge(scene)
