#!/usr/bin/env python3
"""An update has replaced task 0 and broken task 1 of a service of two. Running the old file stops task 0, the only healthy one.

In the control the update breaks no task.
"""

import time

from lib.jobfleet import JobFleet
from lib.scene import CONTROL, NoScene, Verdict, judge, within

# It listens after 3 s, unless BREAKS names it. That stands for a release that fails on one machine, or on one shard.
SERVER = """use IO::Socket::INET; exit 1 if $ENV{BREAKS} eq $ENV{CELLSTONE_TASK}; sleep 3;
my $s = IO::Socket::INET->new(LocalAddr => "$ENV{CELLSTONE_HOST}:$ENV{CELLSTONE_PORT_HTTP}", Listen => 9) or die;
close $_ while $_ = $s->accept"""


def release(f: JobFleet, version: str, breaks: str = "none") -> None:
    f.submit(
        name="web",
        kind="service",
        count=2,
        command=["perl", "-e", SERVER],
        ports=["http"],
        env={"VERSION": version, "BREAKS": breaks},
        health={"port": "http"},
        update={"parallel": 1},
    )


def addresses(f: JobFleet) -> int:
    return len(f.run("job", "lookup", "web")[1]["endpoints"])


def scene() -> Verdict:
    f = JobFleet()
    f.up(1, batch=1)
    release(f, "1")
    f.must("job", "wait", "web", "--timeout", "40s")
    release(f, "2", "none" if CONTROL else "1")
    if CONTROL:
        f.must("job", "wait", "web", "--timeout", "40s")
    elif not within(40, lambda: f.tasks("web")[1].get("failures", 0) >= 2) or addresses(f) != 1:
        raise NoScene("the update did not stop at task 1, with task 0 healthy")
    release(f, "1")
    dark, end = [], time.time() + 90
    while f.must("job", "status", "web").get("updating"):
        if time.time() > end:
            raise NoScene("going back did not finish")
        if addresses(f) == 0:
            dark.append(time.time())
        time.sleep(0.1)
    if dark:
        return True, f"while going back, the service had no healthy task for {dark[-1] - dark[0]:.1f} s"
    return False, "the service had a healthy task all the way back"


judge(scene)
