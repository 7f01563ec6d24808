#!/usr/bin/env python3
"""docs/reference/limits.md says that one transaction can change the ttl of four values of 1 MiB. In a table with a feed it is refused.
In the control, the table has no feed.
"""

import os

from lib.devfleet import started
from lib.resp import Redis
from lib.scene import CONTROL, Verdict, judge

KEYS = [f"{{shop}}image-{n}" for n in range(4)]


def scene() -> Verdict:
    f = started(1, "--memory=1GiB")
    if not CONTROL:
        f.must("table alter default --feed 1h")
    client = Redis(f, "east-1-n1")
    for key in KEYS:
        client.store([(key, os.urandom(1 << 20))])
    reply = client.many([("MULTI",), *(("EXPIRE", key, 3600) for key in KEYS), ("EXEC",)])[-1]  # Only the first line of its array.
    return reply != "*4", f"expected four replies from EXEC; came: {reply}"


judge(scene)
