#!/usr/bin/env python3
"""An admin moves a service from team `old` to team `new`, with an update that fails and is rolled back by itself.

The service now belongs to `new`, and `jobs:TEAM` may "read only that team's jobs". But the tasks that start from then on, however much
later, are marked as `old`'s: that team reads their output, and `new` silently gets none. The control uses `job rollback`, which is right.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Json, Verdict, judge, say, until


def scene() -> Verdict:
    f = JobFleet(1, tls=True)
    tokens = {team: f.new_token(team, "jobs:" + team) for team in ("old", "new")}
    service: Json = dict(name="web", kind="service", tables={}, grace="1s")
    f.submit(team="old", command='echo "task $CELLSTONE_TASK speaks"; exec sleep 3600', **service)
    f.must("job", "wait", "web", "--timeout=60s")
    f.submit(team="new", command="exec sleep 3600" if CONTROL else "exit 1", **service)
    if CONTROL:
        f.must("job", "rollback", "web")
    until(90, "the rollback", lambda: (s := f.status("web")) and (s.get("rolled_back") or CONTROL) and not s.get("updating"))
    f.must("job", "scale", "web", "2", token=tokens["new"])
    f.await_running("web", 2)
    time.sleep(2)
    read = {
        team: [
            line["text"]
            for node in f.must("endpoints")["nodes"]
            for line in f.post(node["addr"], "/admin/v1/task-output", {"job": "web"}, token)[1].get("lines") or []
            if line["task"] == 1
        ]
        for team, token in tokens.items()
    }
    say("the service's team is {}, and that team has started task 1".format(f.status("web")["team"]))
    say(f"expected: only new reads that task's output; came: {read}")
    wrong = bool(read["old"]) or not read["new"]
    return wrong, "the wrong team reads the output" if wrong else "only its own team reads it"


judge(scene)
