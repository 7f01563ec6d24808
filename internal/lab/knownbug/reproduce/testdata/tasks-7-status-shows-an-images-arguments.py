#!/usr/bin/env python3
"""An admin runs an image with `args`. A token with the role `jobs` and no right to any table asks for that job's status.

Such a token may not "see that job's command, environment or output". The reply says `restricted`, and has the arguments all the same.
The control gives the same words as `command`, and they are hidden. The service has no task, so the image need not exist.
"""

import json

from lib.jobs import JobFleet
from lib.scene import CONTROL, Json, Verdict, judge, say


def scene() -> Verdict:
    f = JobFleet(1, tls=True)
    words = ["--database", "postgres://shop:not-for-you@127.0.0.1/orders"]
    command: Json = {"command": ["/shop", *words]} if CONTROL else {"command": [], "args": words}
    f.submit(name="shop", kind="service", count=0, image="oci:{}@sha256:{}".format(f.shared, "0" * 64), **command)
    status = f.must("job", "status", "shop", token=f.new_token("intern", "jobs"))
    say(
        "expected: no word of the command; came: restricted={}, command={}, args={}".format(
            status.get("restricted"), status["spec"].get("command"), status["spec"].get("args")
        )
    )
    shown = "not-for-you" in json.dumps(status)
    return shown, "the arguments are " + ("shown" if shown else "hidden")


judge(scene)
