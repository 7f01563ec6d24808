#!/usr/bin/env python3
"""Nodes may have 1,024 open files, and their stores have more files than that. Fewer clients than --max-connections allows
then read random rows. The limits on connections and on the store's files are meant to keep a node from running out."""
import os
import random
import resource
import time

from fleet import COMMANDS, admin_token, allow_many_files, connect, fill, frame, run, start_cell, status_mib, varint

FILES, CLIENTS, ROWS, ROW_SIZE = 1024, 400, 150_000, 4000


def main():
    allow_many_files()
    # Small memtables give many files with little data.
    nodes = start_cell("--memory=512MiB", "--memtable-size=1MiB", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)))
    token, node = admin_token(), nodes[0]
    fill(node, token, ROWS, ROW_SIZE)
    print(f"The store of {node['name']} has {len(os.listdir(node['data_dir'] + '/store'))} files.")
    clients = [connect(node, token) for _ in range(CLIENTS)]
    check, table = 2, clients[0][2]
    one = lambda call, key: varint(call) + b"\0" + varint(table) + bytes([1, 0, check, len(key)]) + key
    messages = [frame(COMMANDS, b"".join(one(call, b"order-%d" % random.randrange(ROWS)) for call in range(1, 101))) for _ in range(CLIENTS)]
    peak, end = 0, time.time() + 20
    while time.time() < end:
        try:
            for connection, _, _ in clients:
                connection.sendall(random.choice(messages))
            for connection, _, _ in clients:
                peak = max(peak, len(os.listdir(f"/proc/{node['pid']}/fd")))
                connection.recv(1 << 20)
        except OSError:
            time.sleep(3)
        if status_mib(node, "RssAnon") is None:
            print(f"With {CLIENTS} clients reading, {node['name']} has ended: " + open(node["log"]).read().splitlines()[-1][-300:])
            return True
    print(f"With {CLIENTS} clients reading, {node['name']} had at most {peak} files open.")
    return False


run(main)
