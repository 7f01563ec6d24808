#!/usr/bin/env python3
"""A team's token submits a pipeline: 224 extracts, 14 merges of 16 extracts each, and up to 1,000 reports that are `after` the merges.
All are within the limits, and all only wait, because the first job has yet to end. No node fails, and the nodes have the default memory.

Every second, each waiting job asks about all the jobs before it, at any remove. That fills the scheduler's thread, so that it stops answering,
and its node loses the lead. The next does the same. In the control each job waits for the first alone.
"""

import collections
import glob
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say


def scene() -> Verdict:
    f = JobFleet(1, "--memory=2GiB", tls=True, batch=1)
    addr, token = f.must("endpoints")["grpc"], f.new_token("reports", "jobs:reports", "--pool", "batch")
    f.submit(name="checkout", kind="service", pool="checkout", count=3, command="echo started >> {}; exec sleep 3600".format(f.log("starts")))
    f.await_running("checkout", 3)
    f.submit(token=token, name="first")
    began, answers, slowest = time.time(), collections.Counter[str](), [0.0]
    killed = lambda: len(f.lines("starts")) > 3

    def submit(name: str, after: list[str]) -> None:
        while time.time() - began < 170 and not killed():
            spec = {"name": name, "command": ["true"], "after": ["first"] if CONTROL else after}
            status, answer = f.post(addr, "/admin/v1/submit-job", {"spec": spec}, token)
            answers[answer.get("code", "accepted")] += 1
            if status == 200 or name.startswith("report"):
                return
            time.sleep(0.5)

    def watch() -> None:
        while True:
            asked = time.time()
            f.run("job", "status", "checkout")
            slowest[0] = max(slowest[0], time.time() - asked)
            time.sleep(1)

    threading.Thread(target=watch, daemon=True).start()
    extracts, merges = ["extract-%d" % i for i in range(224)], ["merge-%d" % i for i in range(14)]
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda name: submit(name, ["first"]), extracts))
        list(pool.map(lambda i: submit(merges[i], extracts[16 * i : 16 * i + 16]), range(14)))
        list(pool.map(lambda i: submit("report-%d" % i, merges), range(1000)))
    say("after %d s, the submissions' answers: %s" % (time.time() - began, dict(answers)))
    time.sleep(20)
    asked = time.time()
    code, _ = f.run("job", "run", "--name", "hello", "--wait", "--timeout=30s", "--", "true")
    say("20 s later, an admin's job that runs `true` exited %d after %.1f s" % (code, time.time() - asked))
    logs = "".join(open(path).read() for path in glob.glob(f.home + "/logs/*.log"))
    schedulers, unanswered = logs.count("started actor=scheduler"), answers["no_scheduler"] + answers["no_answer"]
    say(f"the slowest `job status checkout` took {slowest[0]:.1f} s")
    say("expected: one scheduler, which answers, and 3 starts of checkout's tasks")
    say("came: %d schedulers, %d submissions with no answer, and %d starts" % (schedulers, unanswered, len(f.lines("starts"))))
    stopped = killed() or unanswered > 100
    return stopped, "jobs that only wait have stopped the scheduler" if stopped else "the scheduler kept up"


judge(scene)
