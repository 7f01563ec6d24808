#!/usr/bin/env python3
"""The store is larger than memory, and a node's disk can do 500 reads a second. Sixty clients each ask it for 500 rows. A cgroup
lets the node have 1,000 threads, in place of Go's own limit of 10,000, so that the scene stays small. The node must stay up.
It needs cgroups for memory, disks and threads, and a temporary folder on a real disk with 4 GB."""
import os
import random
import re
import time

from fleet import COMMANDS, admin_token, confine, connect, fill, frame, hold_to, limit_reads, run, start_cell, status_mib, varint

THREADS, CLIENTS, ROWS, ROW_SIZE = 1000, 60, 150_000, 4000


def main():
    nodes = start_cell("--memory=256MiB")
    token, node = admin_token(), nodes[0]
    hold_to(node, 400)
    confine(node, "pids", ("pids.max", THREADS), ("pids.max", THREADS))
    fill(node, token, ROWS, ROW_SIZE)
    time.sleep(5)
    limit_reads(node, 500)
    clients = [connect(node, token) for _ in range(CLIENTS)]
    check, table = 2, clients[0][2]
    one = lambda call, key: varint(call) + b"\0" + varint(table) + bytes([1, 0, check, len(key)]) + key
    messages = [frame(COMMANDS, b"".join(one(call, b"order-%d" % random.randrange(ROWS)) for call in range(1, 501))) for _ in clients]
    before = peak = len(os.listdir(f"/proc/{node['pid']}/task"))
    for (connection, _, _), message in zip(clients, messages):
        connection.sendall(message)
        time.sleep(0.05)
    end = time.time() + 15
    while time.time() < end:
        if status_mib(node, "RssAnon") is None:
            reason = re.search("(?m)^(runtime|fatal).*", open(node["log"]).read())
            print(f"{node['name']} had {before} threads. With {CLIENTS} clients reading, it has ended: {reason and reason[0]}")
            return True
        peak = max(peak, len(os.listdir(f"/proc/{node['pid']}/task")))
        time.sleep(0.05)
    limit_reads(node, 0)
    print(f"{node['name']} had {before} threads. With {CLIENTS} clients reading, it had at most {peak}.")
    return False


run(main)
