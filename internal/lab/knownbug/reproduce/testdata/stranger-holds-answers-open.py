#!/usr/bin/env python3
"""docs/security.md bounds the connections that have shown no credential, and docs/operations.md says that a node keeps within --memory.

A caller with no token opens 400 connections, a tenth of what may wait. On each it asks 250 questions over HTTP/2, and leaves
no room for the answers. It exits 1 if the node then takes more than twice its --memory of 256 MiB.
"""
import socket
import ssl
import struct
import time

from fleet import address, h2_frame, run, start_cell, status_mib


def main():
    node = start_cell("--memory=256MiB", tls=True)[0]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    no_window = h2_frame(4, 0, 0, struct.pack(">HI", 4, 0))
    get = b"\x82\x86\x04\x08/metrics\x01\x01x"
    attack = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + no_window + b"".join(h2_frame(1, 5, 2 * i + 1, get) for i in range(250))
    before, peak, held = status_mib(node, "VmRSS"), 0, []
    for _ in range(400):
        try:
            held.append(context.wrap_socket(socket.create_connection(address(node), 10)))
            held[-1].sendall(attack)
        except OSError:
            pass
        peak = max(peak, status_mib(node, "VmRSS"))
        if peak > 2048:
            break
    time.sleep(15)
    after = status_mib(node, "VmRSS")
    print(f"{len(held)} connections sent {len(held) * len(attack) >> 10} KiB. The node went from {before} MiB to {after} MiB, 15 s later.")
    return max(peak, after) > 512


run(main)
