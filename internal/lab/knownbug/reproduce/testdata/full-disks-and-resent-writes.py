#!/usr/bin/env python3
"""Every disk of a cell is full, and the node that filled last leads all the ranges. The other two are slow. Callers resend their
writes every 25 ms, as checkout does while it does not know their outcome. P22 says that reads are answered. They are few,
and each has a second."""
import collections
import http.client
import json
import struct
import threading
import time

from fleet import COMMANDS, NoScene, admin_token, cellstone, connect, frame, metrics, run, start_cell, varint

WRITES, SENDERS, READERS, SECONDS = 2000, 4, 32, 15


def read_for(seconds, node, token, keys, endings):
    """Reads through a node's gateway, which retries as the Go client does. Each call has a second."""
    connection, end = http.client.HTTPConnection(node["addr"], timeout=30), time.time() + seconds
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json", "Connect-Timeout-Ms": "1000"}
    while time.time() < end:
        for key in keys:
            connection.request("POST", "/cellstone.v1.StoreService/Get", json.dumps({"key": key}), headers)
            reply = connection.getresponse()
            body = json.loads(reply.read())
            endings.append("answered" if reply.status == 200 else reply.getheader("Cellstone-Code") or body.get("code"))
            time.sleep(0.02)


def resend_for(seconds, node, token, sender):
    connection, replies, table = connect(node, token)
    threading.Thread(target=lambda: all(iter(lambda: replies.read1(1 << 20), b"")), daemon=True).start()
    has_id, has_value, put = 1, 1, 3
    writes = [varint(i + 1) + bytes([has_id]) + varint(table) + b"\0" + struct.pack(">Q", sender + 1) + varint(i + 1)
              + bytes([1, has_value, put, 13]) + b"order-%d-%05d" % (sender, i) + b"\4paid" for i in range(WRITES)]
    message, end = frame(COMMANDS, b"".join(writes)), time.time() + seconds
    while time.time() < end:
        connection.sendall(message)
        time.sleep(0.025)


def main():
    nodes = start_cell(reserve=True)
    token = admin_token()
    keys = [f"price-{i}" for i in range(2 * READERS)]
    for key in keys:
        cellstone("put", key, "10")
    others = [node["name"] for node in nodes[1:]]
    cellstone("dev", "disk", *others, "--free", "100MiB")
    time.sleep(5)  # Their leaderships go to the node that still has space.
    cellstone("dev", "disk", nodes[0]["name"], "--free", "100MiB")
    time.sleep(3)
    cellstone("dev", "slow", *others, "--period", "80ms")

    def together(*threads):
        for step in threading.Thread.start, threading.Thread.join:
            for thread in threads:
                step(thread)

    def unanswered(senders, seconds):
        endings = []
        together(*(threading.Thread(target=read_for, args=(seconds, nodes[0], token, keys[i::READERS], endings)) for i in range(READERS)),
                 *(threading.Thread(target=resend_for, args=(seconds, nodes[0], token, i)) for i in range(senders)))
        tally = collections.Counter(endings)
        return len(endings) - tally["answered"], len(endings), dict(tally)

    if (quiet := unanswered(0, 4))[0]:
        raise NoScene(f"reads failed with no writes: {quiet}")
    lost, sent, tally = unanswered(SENDERS, SECONDS)
    counts = metrics(nodes[0], token)
    failed = lambda code: sum(n for name, n in counts.items() if name.startswith("cellstone_failed_requests") and f'"{code}"' in name)
    print(f"The leader refused {failed('disk_full'):.0f} requests as disk_full, and {failed('overloaded'):.0f} as overloaded.")
    print(f"With no writes, all {quiet[1]} reads were answered. Beside the resent writes, {lost} of {sent} were not: {tally}")
    if not failed("disk_full"):
        raise NoScene("no write was refused as disk_full")
    return lost > 0


run(main)
