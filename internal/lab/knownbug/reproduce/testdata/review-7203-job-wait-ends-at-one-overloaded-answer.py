#!/usr/bin/env python3
"""`job wait` waits for ever by default. Slow callers take a node's room for requests for three seconds, and then leave.

In the control, there are no slow callers.
"""

import socket
import time

from lib.cli import result
from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, until


def scene() -> Verdict:
    f = started(1, "--memory=512MiB", "--no-cgroups", batch=1)
    endpoints = f.must("endpoints")
    addr, token = endpoints["nodes"][0]["addr"], endpoints["token"]
    f.must("job", "run", "--name", "report", "--", "sleep", "15")
    waiting = f.spawn("job", "wait", "report", "--addr", addr, "--token", token)
    time.sleep(3)

    host, port = addr.rsplit(":", 1)
    callers = []
    for size in [] if CONTROL else [100_000] * 30 + [2] * 300:
        callers.append(socket.create_connection((host, int(port))))
        callers[-1].sendall(
            b"POST /admin/v1/status HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n{" % (token.encode(), size)
        )
    time.sleep(1)
    probe = f.run("job", "status", "report", "--addr", addr, "--token", token, "--timeout", "1s")
    time.sleep(2)
    for caller in callers:
        caller.close()
    if not CONTROL and probe[0] == 0:
        raise NoScene("the node was not overloaded")

    until(60, "`job wait` to end", lambda: waiting.poll() is not None)
    code, answer = result(waiting)
    until(60, "the job to succeed", lambda: f.run("job", "status", "report")[1].get("state") == "succeeded")
    return code != 0, "the job succeeded, so `job wait` should exit 0. It exited %d: %s" % (code, answer.get("error") or answer.get("state"))


judge(scene)
