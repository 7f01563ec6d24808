#!/usr/bin/env python3
"""Callers with a role that reads ask for 2 MiB each through JSON, and are slow to take their replies. The node must
stay within --memory."""
import os
import socket

from fleet import MEMORY_LIMIT_MIB, MEMORY_STOP_MIB, address, allow_many_files, cellstone, run, start_cell, watch_memory


def main():
    allow_many_files()
    node = start_cell()[0]
    addr = address(node)
    token = cellstone("token", "create", "reader", "--role", "read:default")["token"]
    cellstone("put", "picture", "--value-file", "-", input=os.urandom(1 << 20))
    body = '{"ops":[{"get":{"key":"picture"}},{"get":{"key":"picture"}}]}'
    request = (
        f"POST /cellstone.v1.StoreService/Txn HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    print(f"At rest the node has {watch_memory(node, 0.1)} MiB.")
    callers, peak = [], 0
    while len(callers) < 1500 and peak < MEMORY_STOP_MIB:
        caller = socket.socket()
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # As on a real network.
        caller.connect(addr)
        caller.sendall(request)
        callers.append(caller)
        peak = max(peak, watch_memory(node, 0.02))
    print(f"With {len(callers)} replies unread it reached {peak} MiB, and --memory is {MEMORY_LIMIT_MIB} MiB.")
    return peak > MEMORY_LIMIT_MIB


run(main)
