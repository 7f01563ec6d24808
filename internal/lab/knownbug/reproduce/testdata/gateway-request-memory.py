#!/usr/bin/env python3
"""A token with only the role "look" sends 64 compressed requests of 4 KB each. The node must stay within --memory."""
import gzip
import socket

from fleet import MEMORY_LIMIT_MIB, address, cellstone, run, start_cell, watch_memory


def main():
    node = start_cell()[0]
    addr = address(node)
    token = cellstone("token", "create", "dashboard", "--role", "look")["token"]
    body = gzip.compress(b"\x2a\x00" * ((2 << 20) - 1))  # A TxnRequest of two million empty ops, just under 4 MiB.
    request = (
        f"POST /cellstone.v1.StoreService/Txn HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Type: application/proto\r\nContent-Encoding: gzip\r\nContent-Length: {len(body)}\r\n\r\n"
    ).encode() + body
    print(f"At rest the node has {watch_memory(node, 0.1)} MiB.")
    callers = [socket.create_connection(addr) for _ in range(64)]
    for caller in callers:
        caller.sendall(request)
    peak = watch_memory(node, 60)
    print(f"After {len(callers)} requests of {len(body)} bytes it reached {peak} MiB, and --memory is {MEMORY_LIMIT_MIB} MiB.")
    return peak > MEMORY_LIMIT_MIB


run(main)
