#!/usr/bin/env python3
"""A cell with TLS serves a light load from 4,000 Go clients, whose calls have a deadline of 1 s. Its nodes are restarted one
by one as the manual says, the leader first. No call should fail. The control sends the same load from 20 clients.
"""

import time

from lib.load import LoadedFleet, Shoppers, connections_opened
from lib.scene import CONTROL, NoScene, Verdict, judge, say, until

CLIENTS, RATE = 20 if CONTROL else 4000, 3200


def scene() -> Verdict:
    f = LoadedFleet()
    f.up(1, small=False, more=["--tls"])
    load = Shoppers(f, [f.busiest()])
    load.tell("rate", RATE)
    for step in range(1, 21):  # Slowly, so that their arrival is no storm.
        load.tell("clients", max(1, CLIENTS * step // 20))
        time.sleep(0.7)
    load.watch(6, "arriving:")

    def calm_leader() -> str | None:
        name = f.busiest()
        return name if not load.watch(4, "before:").failed and name == f.busiest() else None

    leader = until(90, "a calm cell", calm_leader)
    opened = connections_opened()
    began = time.time()
    for node in sorted(f.addrs, key=lambda name: name != leader):
        for command in "node wait", "dev stop", "dev restart", "node wait":
            f.must(command, node)
        say(f"{node} is back after {time.time() - began:.1f} s:", load.since(began))
    load.watch(20, "while leaders return:")
    after = load.since(began)
    say(connections_opened() - opened, "connections were opened")
    if after.late_ms > 3000:
        raise NoScene(f"the load itself was {after.late_ms} ms late")
    return after.failed > 0, f"expected no failed call of {CLIENTS} clients; {after.failed} failed: {after.errors}"


judge(scene)
