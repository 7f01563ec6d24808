#!/usr/bin/env python3
"""A node is restarted on its own folder at another address, as docs/operations.md allows. It adopts its task, which still has the old
address in CELLSTONE_HOST and CELLSTONE_ADDR. `job lookup` lists the task as healthy at the new one, where nothing listens.
The control restarts the node at the same address."""

import socket
import time

from lib.handfleet import HandFleet
from lib.scene import CONTROL, Verdict, judge, until


def listens(addr: str) -> bool:
    host, port = addr.rsplit(":", 1)
    try:
        socket.create_connection((host, int(port)), 2).close()
        return True
    except OSError:
        return False


def scene() -> Verdict:
    f = HandFleet()
    f.lone_cell()
    f.start(f.define("b1", domain="rack-1", listen="127.10.1.2:7400", cell="east-1", region="east", join=f.join, pool="batch"))
    until(60, "the batch node", lambda: len(f.run("status")[1].get("nodes", [])) == 4)
    time.sleep(2)
    listed = lambda: [e["addr"] for e in f.run("job", "lookup", "web")[1].get("endpoints") or []]
    try:
        f.must(
            "job",
            "run",
            "--name",
            "web",
            "--service",
            "--port",
            "http",
            "--wait",
            "--timeout",
            "60s",
            "--",
            "sh",
            "-c",
            'PATH=/usr/bin:$PATH; exec python3 -m http.server --bind "$CELLSTONE_HOST" "$CELLSTONE_PORT_HTTP"',
        )
        until(30, "the service", lambda: any(map(listens, listed())))
        f.stop("b1")
        if not CONTROL:
            f.settings["b1"]["listen"] = "127.10.1.3:7400"
        f.start("b1")
        time.sleep(45)
        dead = [addr for addr in listed() if not listens(addr)]
        print("  task:", f.must("job", "status", "web")["tasks"])
    finally:
        f.run("job", "stop", "web")
    return bool(dead), ("45 s after the restart, `job lookup` gives %s, where nothing listens" % dead[0]) if dead else "every listed address answers"


judge(scene)
