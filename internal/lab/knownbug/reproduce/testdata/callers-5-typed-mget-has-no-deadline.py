#!/usr/bin/env python3
"""An MGET that is sent as a line of text has no deadline. On keys that keep changing it is never answered.

With --control the same command is sent in the protocol's own encoding.
"""

import multiprocessing
import socket
import time

from lib.protocols import Redis
from lib.scene import CONTROL, Verdict, judge
from lib.servingfleet import ServingFleet

KEYS = [f"counter-{i}" for i in range(16)]
TIMEOUT = 10  # The fault needs 128 rounds within the timeout. The default of 2.5 s is enough only on a quick disk.
PATIENCE = 25


def count(fleet: ServingFleet, addr: str) -> None:
    conn = fleet.redis(addr)
    while True:
        conn.pipeline([["INCR", key] for key in KEYS])


def scene() -> Verdict:
    fleet = ServingFleet(1, f"--node-flag=--redis-timeout={TIMEOUT}s")
    addrs = [n["addr"] for n in fleet.nodes.values()]
    writers = [multiprocessing.get_context("fork").Process(target=count, args=(fleet, addrs[i % 3]), daemon=True) for i in range(4)]
    for writer in writers:
        writer.start()
    try:
        time.sleep(1)
        slowest = 0.0
        for _ in range(2):
            conn = fleet.redis(addrs[0])
            conn.socket.settimeout(PATIENCE)
            words = ["MGET", *KEYS]
            began = time.time()
            conn.socket.sendall(Redis.encode(words) if CONTROL else " ".join(words).encode() + b"\r\n")
            try:
                reply = conn.read()
            except socket.timeout:
                reply = "no reply"
            slowest = max(slowest, time.time() - began)
            print(f"after {time.time() - began:.1f} s: {str(reply)[:100]}")
            conn.close()
            if slowest > TIMEOUT + 3:
                return True, f"one MGET was not answered for {slowest:.0f} s, and a command has {TIMEOUT} s"
    finally:
        for writer in writers:
            writer.kill()
            writer.join()
    return False, "the promise was kept"


judge(scene)
