#!/usr/bin/env python3
"""A home is restored while one of its standbys cannot reach the directory, and the operator adopts it as status says.

The adoption also takes the older copy of the jobs, although the standby has them all and is not damaged.
The control leaves the link up."""

import json
import time

from lib.cli import attempt, await_problem, insist, show_problems
from lib.devfleet import Fleet
from lib.keys import put_all, tag_at
from lib.scene import CONTROL, NoScene, Verdict, judge, within


def known(f: Fleet, name: str) -> bool | None:
    """Returns True or False, or None if the job's home does not answer."""
    code, answer = f.run("job", "status", name, "--timeout", "3s")
    if "error" not in answer:
        return True
    return False if answer["error"]["code"] == "unknown_job" else None


def scene() -> Verdict:
    f = Fleet()
    f.up(3, batch=1)
    tags = [tag_at(f, "east-1", standby) for standby in ("west-1", "north-1")]
    insist(f, "job", "run", "--name", "first", "--cpu", "0.01", "--", "true")
    f.must("dev", "save-disk", "east-1")
    for tag in tags:
        put_all(f, tag + "/bad", 2, "--wait-remote")
    jobs: dict[str, list[str]] = {"west-1": [], "north-1": []}
    for i in range(120):
        name = "job-%d" % i
        answer = insist(f, "job", "run", "--name", name, "--cpu", "0.01", "--", "sleep", "900")
        if answer["home"] == "east-1":
            jobs[answer["standby"]].append(name)
        else:
            f.run("job", "stop", name)
        if max(map(len, jobs.values())) == 5:
            break
    standby = max(jobs, key=lambda cell: len(jobs[cell]))
    names = jobs[standby]
    if not names:
        raise NoScene("no job is at home in east-1")
    print("  accepted in east-1, by standby:", jobs)

    if not CONTROL:
        f.must("dev", "cut", standby, "--from", "directory")
        time.sleep(5)
    f.must("dev", "restore-disk", "east-1")
    await_problem(f, "went_back")
    time.sleep(8)
    show_problems(f)
    code, answer = f.run("cell", "adopt", "east-1", "--timeout", "20s")
    print("  cell adopt east-1: exit %d: %s" % (code, json.dumps(answer)))
    f.must("dev", "heal")
    if code != 0:
        attempt(f, 40, "cell", "adopt", "east-1")

    if within(45, lambda: all(known(f, n) for n in names), 2):
        return False, "all %d accepted jobs are still there" % len(names)
    lost = [n for n in names if known(f, n) is False]
    show_problems(f)
    listings = json.dumps([attempt(f, 20, "cell", "salvage", cell) for cell in ("east-1", "west-1", "north-1")])
    lost = [n for n in lost if n not in listings]
    if not lost:
        return False, "no job is denied without being listed"
    return True, "%d of %d accepted jobs whose standby was %s are unknown_job, and no salvage lists them" % (len(lost), len(names), standby)


judge(scene)
