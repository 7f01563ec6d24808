#!/usr/bin/env python3
"""A Redis client sets a key to the empty string, as a flag, and removes it with EXPIRE 0. The feed never says that it is gone.

In the control, the value is "1".
"""

import time

from lib.devfleet import Fleet
from lib.resp import Redis
from lib.scene import CONTROL, NoScene, Verdict, judge


def scene() -> Verdict:
    f = Fleet()
    f.up(1, small=False)
    f.must("table", "alter", "default", "--feed", "1h")
    cursor = f.must("changes")["cursor"]
    client = Redis(f, "east-1-n1")
    replies = [client.call("SET", "blocked:81", "1" if CONTROL else ""), client.call("EXPIRE", "blocked:81", 0), client.call("EXISTS", "blocked:81")]
    if replies != ["+OK", ":1", ":0"]:
        raise NoScene(f"SET, EXPIRE and EXISTS gave {replies}")
    end = time.time() + 45  # Over four passes of the sweep.
    while True:
        changes = f.must("changes", "--after", cursor)["changes"]
        gone = bool(changes) and changes[-1]["deleted"]
        if gone or time.time() > end:
            came = [{name: c[name] for name in ("value", "deleted", "expires") if name in c} for c in changes]
            return not gone, f"the key is gone, so its last change should be a delete or an expiry; the feed has {came}"
        time.sleep(1)


judge(scene)
