#!/usr/bin/env python3
"""A restore to a relative time is interrupted. The manual says to run it again, but the same duration then names a later moment.
If its error gives an exact --at, that is used. The control gives an exact time from the start.
"""

import os
import re
import signal
import time

from lib.cli import code_of, result
from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, need, path, say, until


def scene() -> Verdict:
    f = started(1)
    f.must("table create coupons --feed 1h")
    f.load("coupons", [(f"coupon-{n}", os.urandom(500).hex()) for n in range(3000)])
    f.must("backup create --incremental", path("backup"))
    moment = time.time() + 3
    time.sleep(30)  # So that the repeat's moment is covered too.
    f.must("backup create --incremental", path("backup"))
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment)) if CONTROL else f"{time.time() - moment:.0f}s"
    restore = ("backup restore --table coupons --as before", path("backup"), "--at")

    first = f.spawn(*restore, at, "--rate=128KiB")
    until(30, "the first keys", lambda: f.run("scan --all --table before", "")[1].get("items"))
    first.send_signal(signal.SIGINT)
    code, answer = result(first)
    need(code != 0, "an interruption")
    say(answer["stderr"])
    advised = re.search(r"--at[ =](\d{4}-[\w:.+-]*\w)", answer["stderr"])
    code, answer = f.show(*restore, advised[1] if advised else at)
    if code != 0 and code_of(answer) != "restore_unfinished":
        raise NoScene("the repeat failed for another reason")
    return code != 0, f"expected the advised command to finish the restore; it exited {code} {code_of(answer)}"


judge(scene)
