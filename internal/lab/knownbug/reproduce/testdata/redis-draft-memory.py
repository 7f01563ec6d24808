#!/usr/bin/env python3
"""Eight Redis connections each send 1,024 SETRANGE commands, in about 40 KB. The node must stay within --memory."""
import socket

from fleet import MEMORY_LIMIT_MIB, address, cellstone, run, start_cell, watch_memory


def main():
    node = start_cell()[0]
    addr = address(node)
    token = cellstone("token", "create", "shop", "--role", "write:default")["token"]
    print(f"At rest the node has {watch_memory(node, 0.1)} MiB.")
    callers, sent = [socket.create_connection(addr) for _ in range(8)], 0
    for c, caller in enumerate(callers):
        commands = [f"AUTH {token}"]
        for tag in range(8):
            commands += ["MULTI"] + [f"SETRANGE {{{c}-{tag}}}{key} 1048575 x" for key in range(128)] + ["EXEC"]
        text = "".join(command + "\r\n" for command in commands).encode()
        caller.sendall(text)
        sent += len(text)
    peak = watch_memory(node, 30)
    print(f"After {sent} bytes of commands it reached {peak} MiB, and --memory is {MEMORY_LIMIT_MIB} MiB.")
    return peak > MEMORY_LIMIT_MIB


run(main)
