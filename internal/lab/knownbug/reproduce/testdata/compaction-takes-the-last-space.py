#!/usr/bin/env python3
"""docs/operations.md, "A full disk": under --min-free-space a range refuses writes "except deletes", so that its user can make room.

Nothing but ordinary writes fills three disks here. --memory, --log-size and --min-free-space are a quarter of their defaults.
It exits 1 if, once writes are refused and the load has ended, a disk has no space left at all, or deletes are refused.
It writes 3.6 GB, and takes about three minutes.
"""
import os
import socket
import threading
import time
import urllib.request

from fleet import NoScene, admin_token, attempt, cellstone, run, start_cell

stored, last_stored, stop = 0, time.monotonic(), False


def load(addr, token):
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


def free_mib(node, token):
    request = urllib.request.Request(f"http://{node['addr']}/metrics", headers={"Authorization": "Bearer " + token})
    lines = urllib.request.urlopen(request, timeout=10).read().decode().splitlines()
    return next(int(float(line.split()[-1])) >> 20 for line in lines if line.startswith("cellstone_disk_free"))


def main():
    global stop
    nodes = start_cell("--memory=512MiB", "--log-size=128MiB", "--min-free-space=128MiB", reserve=True)
    token = admin_token()
    keys = [f"old-{i}" for i in range(24)]
    for key in keys:
        cellstone("put", key, "v")
    cellstone("dev", "disk", "east-1", "--capacity=1200MiB")
    for node in nodes[:2]:
        threading.Thread(target=load, args=(node["addr"], token), daemon=True).start()
    deadline = time.monotonic() + 400
    while time.monotonic() - last_stored < 15:
        if time.monotonic() > deadline:
            raise NoScene("the disks did not fill")
        time.sleep(1)
    stop = True
    time.sleep(20)
    free = [free_mib(node, token) for node in nodes]
    refused = sum(attempt("delete", key, "--timeout=3s").returncode != 0 for key in keys)
    print(f"{stored} keys were stored. 20 s after the load ended, the disks have {free} MiB free, and {refused} of {len(keys)} deletes are refused.")
    return 0 in free or refused > 0


run(main)
