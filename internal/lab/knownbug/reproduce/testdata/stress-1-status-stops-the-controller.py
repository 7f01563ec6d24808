#!/usr/bin/env python3
"""In a healthy cell of about 3,000 ranges, a few callers of `status` stop the cell controller, and it stays stopped after they end.

The trigger is eight callers that each ask for the status, wait a second, and ask again, for 40 s. The control has none.
In both, a batch machine is killed after 20 s, and its task must run elsewhere within 30 s."""

import glob
import os
import threading
import time

from lib.devfleet import Fleet
from lib.scene import CONTROL, Json, Verdict, judge, until

CALLERS, SECONDS = 8, 40
MARK = "3000.%d" % os.getpid()


def tasks(f: Fleet) -> dict[int, Json]:
    return {t["index"]: t for t in f.run("job", "status", "shop", "--timeout", "3s")[1].get("tasks") or []}


def task_processes() -> set[str]:
    found = set()
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            with open(path, "rb") as line:
                if line.read().split(b"\0")[1:2] == [MARK.encode()]:
                    found.add(path)
        except OSError:
            pass
    return found


def says_no_quorum(f: Fleet) -> bool:
    return any(not c["quorum"] for c in f.run("status")[1].get("cells") or [])


def scene() -> Verdict:
    f = Fleet()
    # Two tables of 1,536 ranges, which is what a table gets by default in a cell of 768 nodes or more.
    f.must(
        "dev",
        "up",
        "--detach",
        "--cells",
        "1",
        "--nodes",
        "3",
        "--batch",
        "2",
        "--netem=false",
        "--node-flag=--no-disk-reserve",
        "--node-flag=--ranges-per-node=512",
    )
    f.must("table", "create", "orders", "--timeout", "2m")
    f.must("job", "run", "--name", "shop", "--count", "2", "--", "sleep", MARK)
    until(60, "the tasks to run", lambda: [t["state"] for t in tasks(f).values()] == ["running"] * 2, 1)
    before = tasks(f)
    status = until(120, "the cell to settle", lambda: (lambda s: s.get("settled") and s)(f.run("status")[1]), 2)
    began = time.time()
    f.must("status")
    print("The cell has %d ranges, and one status takes %.2f s." % (status["cells"][0]["ranges"], time.time() - began), flush=True)

    first = task_processes()
    end, answers = time.time() + SECONDS, []

    def watch() -> None:
        while time.time() < end:
            answers.append(says_no_quorum(f))
            time.sleep(1)

    callers = [threading.Thread(target=watch, daemon=True) for _ in range(0 if CONTROL else CALLERS)]
    for caller in callers:
        caller.start()
    time.sleep(SECONDS / 2)
    f.must("dev", "kill", "--machine", before[0]["node"])
    killed, rerun = time.time(), None
    while rerun is None and time.time() < killed + 35:
        time.sleep(1)
        if task_processes() - first:
            rerun = time.time() - killed
    for caller in callers:
        caller.join()
    print("%d of %d answers said that the cell has no quorum." % (sum(answers), len(answers)))
    print("The lost task was %s." % ("not seen running within 35 s" if rerun is None else "running again after %.0f s" % rerun), flush=True)
    time.sleep(max(0, end + 15 - time.time()))
    print("15 s after the callers ended:")
    still = says_no_quorum(f)
    print("  status says that the cell has %s quorum" % ("no" if still else "its"))
    code, _ = f.show("maintenance", "start", "rack-1", "--for", "1s")
    f.show("put", "k", "v")
    print("  %d of the first %d task processes still run" % (len(first & task_processes()), len(first)))
    wrong = [
        text
        for failed, text in (
            (still or any(answers), "status reported a lost majority with every voter up"),
            (code != 0, "the controller took no command 15 s after the callers had ended"),
            (rerun is None, "a lost task was not seen to run again within 35 s"),
        )
        if failed
    ]
    return bool(wrong), "; ".join(wrong) or "the controller went on working"


judge(scene)
