#!/usr/bin/env python3
"""A loan that has been returned still holds a new node that takes a removed node's name.

A lent machine dies and is removed. The loan is returned. The repaired machine joins the batch pool with an empty
folder and its old name. In the control it has a new name.
"""

import shutil
import subprocess
import time

from lib.devfleet import nodes
from lib.jobfleet import JobFleet
from lib.scene import CONTROL, PROGRAM, NoScene, Verdict, cleanups, judge, say, until, within


def scene() -> Verdict:
    f = JobFleet()
    f.up(1, batch=1)
    (old,) = [n for n in nodes(f).values() if n["pool"] == "batch"]
    # The repaired machine is started just as this script's own fleet started the old one.
    words = lambda what: open("/proc/%d/%s" % (old["pid"], what)).read().rstrip("\0").split("\0")
    args, env = words("cmdline"), words("environ")
    f.must("loan", "create", "festival", "--nodes", "1", "--for", "1h", "--wait")
    f.must("dev", "kill", "--machine", old["name"])
    time.sleep(3)
    refused = f.show("node", "remove", old["name"])[0] != 0
    f.show("loan", "return", "festival", "--wait", "--timeout", "60s")
    if f.must("loan", "status", "festival")["state"] != "returned":
        raise NoScene("the loan was not returned")
    if refused:
        f.must("node", "remove", old["name"])
    time.sleep(5)

    name = "east-1-b9" if CONTROL else old["name"]
    shutil.rmtree(old["data_dir"], ignore_errors=True)
    renamed = lambda texts: [t.replace(old["name"], name) for t in texts]
    repaired = subprocess.Popen(
        [PROGRAM, *renamed(args[1:])], env=dict(e.split("=", 1) for e in renamed(env)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    cleanups.callback(repaired.kill)
    find = lambda: [n for n in f.must("status")["nodes"] if n["name"] == name and n.get("takes_tasks")]
    until(60, "the new node to join", find)
    f.submit(name="nightly", command=["true"])
    ran = within(45, lambda: [t for t in f.tasks("nightly") if t["state"] == "succeeded"])
    say(
        "status gives the new node the pool %s and the loan %s; the loan is %s"
        % (find()[0]["pool"], find()[0].get("loan"), f.must("loan", "status", "festival")["state"])
    )
    if ran:
        return False, "the new batch node ran a batch job"
    return True, "45 s on, the idle batch node has not run a batch job: %s" % f.must("job", "status", "nightly").get("reason")


judge(scene)
