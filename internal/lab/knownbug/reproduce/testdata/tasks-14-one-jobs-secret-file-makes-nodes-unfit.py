#!/usr/bin/env python3
"""A job that has been granted a secret asks for it in the file `.cellstone-ca.pem`, which a node with TLS has already made.

A task that cannot get its files "uses up a retry". Here the node blames itself instead, and is unfit for every job for 10 s. The job,
with `retries: 0`, never fails, and does that to every node of its pool, again and again. The control names the file `key.pem`.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, within


def scene() -> Verdict:
    f = JobFleet(1, tls=True)
    token = f.new_token("search", "jobs:search")
    f.must("secret", "put", "key", f.file_of("value"), "--job", "index", "--submitter", "search")
    path = f.file(
        name="index", count=2, retries=0, command=["true"], secrets=[{"name": "key", "file": "key.pem" if CONTROL else ".cellstone-ca.pem"}]
    )
    if f.show("job", "run", path, token=token)[0] != 0:
        return False, "the job was refused"
    ended = within(40, lambda: f.status("index").get("state") in ("succeeded", "failed"), 1)
    status, began = f.status("index"), time.time()
    say(
        "expected: the job ends; came: {} after {} runs: {}".format(
            status["state"], [t["runs"] for t in status["tasks"]], status.get("reason", "")[:200]
        )
    )
    f.submit(name="other", priority=90, command=["true"])
    f.run("job", "wait", "other", "--timeout=40s")
    say("another job, of a higher priority, took %.1f s to run `true`" % (time.time() - began))
    return not ended, "the job has ended" if ended else "the job never ends, and keeps its pool's nodes unfit"


judge(scene)
