#!/usr/bin/env python3
"""docs/operations/nodes.md, "A full disk": under --min-free-space a range refuses writes "except deletes", so that its user can make room.

Nothing but ordinary writes fills three disks here. --memory, --log-size and --min-free-space are a quarter of their defaults.
It exits 1 if, once writes are refused and the load has ended, a disk has no space left at all, or deletes are refused.
It writes 3.6 GB, and takes about three minutes.
"""

import os
import socket
import threading
import time
import urllib.request

from lib.devfleet import Fleet, nodes
from lib.scene import Json, NoScene, Verdict, judge

stored, last_stored, stop = 0, time.monotonic(), False


def load(addr: str, token: str) -> None:
    global stored, last_stored
    host, port = addr.split(":")
    conn = socket.create_connection((host, int(port)))
    replies = conn.makefile("rb")
    conn.sendall(b"*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n" % (len(token), token.encode()))
    replies.readline()
    while not stop:
        batch = bytearray()
        for _ in range(20):
            tag = os.urandom(4).hex().encode()
            batch += b"*201\r\n$4\r\nMSET\r\n"
            for i in range(100):
                batch += b"$12\r\n{%s}%02d\r\n$100\r\n%s\r\n" % (tag, i, os.urandom(100))
        conn.sendall(batch)
        taken = sum(replies.readline().startswith(b"+") for _ in range(20))
        if taken:
            stored, last_stored = stored + 100 * taken, time.monotonic()
        if taken < 20:
            time.sleep(0.2)


def free_mib(node: Json, token: str) -> int:
    request = urllib.request.Request(f"http://{node['addr']}/metrics", headers={"Authorization": "Bearer " + token})
    lines = urllib.request.urlopen(request, timeout=10).read().decode().splitlines()
    return next(int(float(line.split()[-1])) >> 20 for line in lines if line.startswith("cellstone_disk_free"))


def scene() -> Verdict:
    global stop
    f = Fleet()
    f.up(1, "--ranges-per-node=2", "--memory=512MiB", "--log-size=128MiB", "--min-free-space=128MiB", "--no-disk-reserve=false", small=False)
    cell, token = list(nodes(f).values()), f.admin_token()
    keys = [f"old-{i}" for i in range(24)]
    for key in keys:
        f.must("put", key, "v")
    f.must("dev", "disk", "east-1", "--capacity=1200MiB")
    for node in cell[:2]:
        threading.Thread(target=load, args=(node["addr"], token), daemon=True).start()
    deadline = time.monotonic() + 400
    while time.monotonic() - last_stored < 15:
        if time.monotonic() > deadline:
            raise NoScene("the disks did not fill")
        time.sleep(1)
    stop = True
    time.sleep(20)
    free = [free_mib(node, token) for node in cell]
    refused = sum(f.run("delete", key, "--timeout=3s")[0] != 0 for key in keys)
    seen = f"{stored} keys were stored. 20 s after the load ended, the disks have {free} MiB free, and {refused} of {len(keys)} deletes are refused."
    return 0 in free or refused > 0, seen


judge(scene)
