#!/usr/bin/env python3
"""Ten services that are spread over three cells wait at their canaries. One cell is cut off. An eleventh service is then updated.
It has the same home as those, and neither a task nor its standby in the silent cell.

Cells are independent, so that update should take its usual 13 s. But one loop moves all of a cell's updates, and waits 1.5 s for the silent
cell once for each service in each round. The control has the same cut and the same services, with no update pending.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import nodes
from lib.jobs import JobFleet
from lib.scene import CONTROL, Json, Verdict, judge, say


def scene() -> Verdict:
    f = JobFleet(3, batch=1)

    def run(name: str, version: str, **more: Json) -> Json:
        return f.submit(name=name, kind="service", env={"VERSION": version}, grace="1s", cpu=0.05, **more)

    def wait(name: str) -> Json:
        return f.must("job", "wait", name, "--timeout=60s")

    names: dict[tuple[str, str], list[str]] = collections.defaultdict(list)
    group: list[str] = []
    while len(group) < 11:
        job = run("s%d" % sum(map(len, names.values())), "0", count=0)
        group = names[job["home"], job["standby"]]
        group.append(job["name"])
    own, others = group[0], group[1:]
    (third,) = {n["cell"] for n in nodes(f).values() if "-b" in n["name"]} - {job["home"], job["standby"]}
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda name: (run(name, "1", count=3, spread=["cells"]), wait(name)), others))
        if not CONTROL:
            list(pool.map(lambda name: (run(name, "2", count=3, spread=["cells"], update={"canary": 1}), wait(name)), others))
    run(own, "1", count=5)
    wait(own)

    def update(version: str) -> float:
        began = time.time()
        run(own, version, count=5)
        f.run("job", "wait", own, "--timeout=120s")
        return time.time() - began

    f.env["CELLSTONE_TOKEN"] = f.token
    f.env["CELLSTONE_ADDR"] = ",".join(n["addr"] for n in nodes(f).values() if n["cell"] == job["home"])  # No node behind the cut is asked.
    usual = update("2")
    f.must("dev", "cut", third)
    time.sleep(3)
    slowed = update("3")
    say(
        "home {}, standby {}, cut off {}; the service's tasks are in {}".format(
            job["home"], job["standby"], third, {t["cell"] for t in f.running(own)}
        )
    )
    say(f"expected: about the {usual:.0f} s that the update took before the cut; came: {slowed:.0f} s")
    return slowed > 3 * usual, "the update took %.1f times as long" % (slowed / usual)


judge(scene)
