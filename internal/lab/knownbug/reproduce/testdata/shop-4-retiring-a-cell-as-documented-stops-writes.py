#!/usr/bin/env python3
"""A cell is retired as docs/cells.md says: "fail over and forget a drained cell too, before you switch it off for good."
All three commands exit 0. But the cell is not retired, and is given standbys again. Once it is off, --wait-remote writes
and a table with a lag limit fail, and the next restart of the fleet serves no key.
The control switches the cell off before the failover and the forget."""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.handfleet import REGIONS, HandFleet
from lib.scene import CONTROL, NoScene, Verdict, judge, within

KEYS = ["order-%d" % i for i in range(24)]


def failures(f: HandFleet, *command: str) -> int:
    with ThreadPoolExecutor(6) as pool:
        return sum(code != 0 for code in pool.map(lambda key: f.run(command[0], key, *command[1:], "--timeout", "3s")[0], KEYS))


def scene() -> Verdict:
    f = HandFleet()
    f.fleet(regions=REGIONS)
    f.must("table", "create", "orders", "--lag-limit", "5s")
    f.healthy()
    for key in KEYS:
        f.must("put", key, "new")
    north = f.nodes_of("north-1")
    f.env["CELLSTONE_ADDR"] = ",".join(f.settings[n]["listen"] for n in ("east-1-n1", "west-1-n1"))
    if f.show("cell", "drain", "north-1", "--timeout", "3m")[0]:
        raise NoScene("the drain did not end")

    def fail_over_and_forget() -> bool:
        return f.show("cell", "failover", "north-1", "--max-loss", "1m")[0] == 0 and f.show("cell", "forget", "north-1", "--accept-loss")[0] == 0

    # A refusal while the cell runs is a right answer too. The operator then stops the cell first.
    if CONTROL or not fail_over_and_forget():
        f.stop(*north)
        time.sleep(12)
        if not fail_over_and_forget():
            raise NoScene("the stopped cell could not be failed over and forgotten")
    else:
        time.sleep(30)  # The walk to the switch.
        print("  spans whose standby is now in north-1:", sum(s.get("standby") == "north-1" for s in f.must("spans")["spans"]))
        f.stop(*north)

    failures(f, "put", "paid", "--table", "orders")
    time.sleep(20)
    limited, waited = failures(f, "put", "paid", "--table", "orders"), failures(f, "put", "paid", "--wait-remote")
    print("  status:", *f.problems(), sep="\n    ")

    rest = [n for n in f.settings if n not in north]
    f.kill(*rest)
    f.start(*rest)
    closed = 0 if within(40, lambda: failures(f, "get") == 0) else failures(f, "get")
    print("  status after a restart:", *f.problems(), sep="\n    ")
    return bool(limited or waited or closed), (
        "of %d keys, %d refused writes under the lag limit, %d failed --wait-remote, and %d were not served after a restart"
        % (len(KEYS), limited, waited, closed)
    )


judge(scene)
