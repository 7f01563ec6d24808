#!/usr/bin/env python3
"""Many connections of the Go client's protocol each ask for 2 MiB and do not read the answer, as clients do that are paused
or cut off. docs/limits.md bounds all such answers by an eighth of --memory."""
import os
import socket
import time

from fleet import COMMANDS, MEMORY_LIMIT_MIB, MEMORY_STOP_MIB, address, allow_many_files, cellstone, connect, frame, hello, list_nodes, run, start_cell, varint, watch_memory


def main():
    allow_many_files()
    start_cell()
    token = cellstone("token", "create", "reader", "--role", "read:default")["token"]
    cellstone("put", "picture", "--value-file", "-", input=os.urandom(1 << 20))
    time.sleep(5)  # The leaders settle.
    leader = cellstone("locate", "picture")["leader"]
    node = next(n for n in list_nodes() if n["name"] == leader)
    _, _, table = connect(node, token)
    two_gets = frame(COMMANDS, b"\x01\x00" + varint(table) + b"\x02" + b"\x00\x01\x07picture" * 2)

    print(f"At rest the node has {watch_memory(node, 0.1)} MiB.")
    callers, peak = [], 0
    while len(callers) < 2000 and peak < MEMORY_STOP_MIB:
        caller = socket.socket()
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # As on a real network.
        caller.connect(address(node))
        caller.sendall(hello(token) + two_gets)
        callers.append(caller)
        peak = max(peak, watch_memory(node, 0.01))
    print(f"With {len(callers)} answers unread it reached {peak} MiB, and --memory is {MEMORY_LIMIT_MIB} MiB.")
    return peak > MEMORY_LIMIT_MIB


run(main)
