#!/usr/bin/env python3
"""A consumer's cursor is from before a new cell split the table's spans. When one cell then dies, live cells' keys are held up too.

The control reads the feed to its end once between the split and the death.
"""

import json
import subprocess

from lib.cli import settle
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, PROGRAM, NoScene, Verdict, faults, judge, path, say, until, within


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(2, *BRISK_NODES)
    f.must("table create events --feed 1h --timeout 60s")
    settle(f)
    cursor = f.must("changes --table events")["cursor"]
    before = f.spans("events")
    f.must("dev add-cell --timeout 60s")
    until(90, "a span to move", lambda: any(s["home"] == "north-1" for s in f.spans("events")), 1)
    settle(f)
    spans = f.spans("events")
    say("the spans were {}, and are {}".format(*tuple([(s["first"][:4], s["home"]) for s in all] for all in (before, spans))))
    if CONTROL:
        cursor = f.must("changes --table events --after " + cursor)["cursor"]
    homes = {"k%d" % n: f.must("put k%d x --table events" % n)["cell"] for n in range(60)}
    dead = next(
        left["home"] for left, right in zip(spans, spans[1:]) if left["home"] != right["home"] and right["first"] not in [s["first"] for s in before]
    )
    f.must("dev kill " + dead)
    live = {key for key, cell in homes.items() if cell != dead}
    say("%s is dead; expected: the feed gives the %d changes of the other cells" % (dead, len(live)))
    with open(path("out"), "w") as out:
        consumer = subprocess.Popen(
            [PROGRAM, "--json", "changes", "--table", "events", "--follow", "--after", cursor], env=f.env, stdout=out, stderr=subprocess.DEVNULL
        )

    def missing() -> set[str]:
        return live - {c["key"] for line in open(path("out")) if line.endswith("\n") for c in json.loads(line).get("changes") or []}

    if within(40, lambda: not missing(), 1):
        return faults([])
    if consumer.poll() is not None:
        raise NoScene("the consumer has ended: " + open(path("out")).read()[-300:])
    return faults(
        ["40 s later, %d of %d changes of live cells are held up, all of %s" % (len(missing()), len(live), sorted({homes[k] for k in missing()}))]
    )


judge(scene)
