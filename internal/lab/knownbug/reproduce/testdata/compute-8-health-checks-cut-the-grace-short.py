#!/usr/bin/env python3
"""Health checks go on after a task's notice, and kill it before its grace is over.

Two servers close their ports at SIGTERM, and need 30 s more. Each is owed 60 s: one by `loan create --grace`, and the
other at `job stop`, by a `grace` that an update has raised. The control has no health checks.
"""

import shutil

from lib.jobfleet import JobFleet
from lib.scene import CONTROL, NoScene, Verdict, judge, until, within

NEEDS = 30
SERVER = (
    """
import os, pathlib, signal, socket, sys, time
mark = lambda what: pathlib.Path(sys.argv[1], "-".join([os.environ["CELLSTONE_JOB"], what, os.environ["CELLSTONE_LEASE_EPOCH"]])).touch()
listener = socket.create_server(("", int(os.environ["CELLSTONE_PORT_HTTP"])))
def notice(*_):
    listener.close()
    mark("notice")
    end = time.time() + %d
    while time.time() < end:
        time.sleep(0.1)
        mark("alive")
    mark("clean")
    sys.exit(0)
signal.signal(signal.SIGTERM, notice)
mark("ready")
while True:
    listener.accept()[0].close()
"""
    % NEEDS
)


def scene() -> Verdict:
    f = JobFleet()
    python = shutil.which("python3", path="/usr/bin:/usr/local/bin:/bin")  # Any user must be able to run it.
    if not python:
        raise NoScene("there is no python3 for the tasks")
    f.up(1, batch=1)
    spec = dict(kind="service", command=[python, "-c", SERVER, f.shared], ports="http", **({} if CONTROL else {"health": {"port": "http"}}))
    f.submit(name="displaced", **spec)
    f.submit(name="stopped", pool="checkout", **spec)
    f.must("job", "wait", "stopped", "--timeout", "60s")
    f.submit(name="stopped", pool="checkout", grace="60s", **spec)
    epochs = {}
    for name in ("displaced", "stopped"):
        epochs[name] = f.must("job", "wait", name, "--timeout", "90s")["tasks"][0]["lease_epoch"]
    marks = lambda name, what: f.marks("%s-%s-%d" % (name, what, epochs[name]))
    until(20, "both servers", lambda: all(marks(name, "ready") for name in epochs))

    f.must("job", "stop", "stopped", "--detach")
    f.must("loan", "create", "festival", "--nodes", "1", "--for", "1h", "--grace", "60s")
    until(20, "both notices", lambda: all(marks(name, "notice") for name in epochs))
    clean = within(NEEDS + 5, lambda: all(marks(name, "clean") for name in epochs))
    return not clean, "of 60 s of grace, " + ", and ".join(
        "the %s task %s after %.1f s"
        % (name, "ended by itself" if marks(name, "clean") else "was killed", marks(name, "alive")[0] - marks(name, "notice")[0])
        for name in epochs
    )


judge(scene)
