#!/usr/bin/env python3
"""320 tenants, each with a token, leave one idle Redis connection at a node. That node then refuses every other token, the
admin's included, through JSON, gRPC and Redis, for as long as they stay.

In the control, the 320 connections share one token.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import Fleet
from lib.scene import CONTROL, NoScene, Verdict, judge

TENANTS = 320


def scene() -> Verdict:
    f = Fleet()
    f.up(1, small=False)
    addr = f.addrs["east-1-n1"]
    host, port = addr.split(":")

    def log_in(token: str) -> tuple[socket.socket, str]:
        link = socket.create_connection((host, int(port)), 10)
        link.sendall(f"*2\r\n$4\r\nAUTH\r\n${len(token)}\r\n{token}\r\n".encode())
        return link, link.recv(1000).decode().strip()

    with ThreadPoolExecutor(8) as pool:
        tokens = list(pool.map(lambda i: f.must("token", "create", f"tenant-{i}", "--role", "read:default")["token"], range(TENANTS)))
    idle = [log_in(tokens[0] if CONTROL else token) for token in tokens]
    if idle[0][1] != "+OK":
        raise NoScene(f"the first tenant got {idle[0][1]}")
    time.sleep(5)
    put = f.call(addr, "StoreService/Put", {"key": "order-1", "value": "paid"})[1]
    redis = log_in(f.token)[1]
    verdict = f.must("status")["verdict"]
    return (
        "code" in put or redis != "+OK",
        f"expected an idle node to serve one more token; JSON gave {put}, Redis gave {redis!r}, and status says {verdict!r}",
    )


judge(scene)
