#!/usr/bin/env python3
"""An admin runs the service `Shop`. A team's token, with no right to any table, runs `shop`.

Such a token may not reuse the first job's name, since whoever takes a name gets its callers. But DNS ignores case, and prefers the name in
lower case, so every caller of Shop.job.cellstone.internal is now sent to the team's task. The control names that job `shop2`.
"""

import re
import socket
import struct
import subprocess
import time

from lib.devfleet import nodes
from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, need, say, until


def scene() -> Verdict:
    f = JobFleet(1, "--dns-listen=127.0.0.1:0", batch=1, tls=True)
    f.submit(name="Shop", kind="service", pool="checkout", ports=["http"])
    f.must("job", "wait", "Shop", "--timeout=60s")
    own = int(f.must("job", "lookup", "Shop")["endpoints"][0]["addr"].split(":")[1])
    sockets = subprocess.check_output(["ss", "-ulnp"], text=True)
    dns = int(need(re.search(r"127.0.0.1:(\d+) .*pid=%d," % nodes(f)["east-1-n1"]["pid"], sockets), "a port for DNS")[1])

    def port() -> int | None:
        """Asks for the SRV record, and returns its port."""
        kind = b"\0\x21\0\1"
        question = struct.pack(">6H", 1, 0, 1, 0, 0, 0) + b"".join(bytes([len(x)]) + x for x in b"Shop.job.cellstone.internal.".split(b".")) + kind
        with socket.socket(type=socket.SOCK_DGRAM) as s:
            s.settimeout(6)
            s.sendto(question, ("127.0.0.1", dns))
            reply = s.recv(4096)
        at = reply.find(kind, len(question))
        return struct.unpack(">H", reply[at + 14 : at + 16])[0] if at > 0 else None

    until(10, "DNS to name the service", lambda: port() == own)
    f.show(
        "job",
        "run",
        "--name",
        "shop2" if CONTROL else "shop",
        "--service",
        "--port",
        "http",
        "--wait",
        "--",
        "sleep",
        "3600",
        token=f.new_token("search", "jobs:search", "--pool", "batch"),
    )
    time.sleep(4)
    now = port()
    say("expected: the port of Shop, %d; came: %s" % (own, now))
    return now != own, "the other team has the callers" if now != own else "Shop keeps its callers"


judge(scene)
