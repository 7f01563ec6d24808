#!/usr/bin/env python3
"""A token with only the role "look" opens 17 HTTP/2 connections whose window is zero, and starts 250 calls on each. It then
sends nothing more. Other callers of that node must not be refused for longer than a call may last."""
import json
import socket
import struct
import time
import urllib.error
import urllib.request

from fleet import address, admin_token, cellstone, h2_frame, run, start_cell


def header(name, value):
    return b"\x00" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode()


def main():
    node = start_cell()[0]
    addr = address(node)
    token, admin = cellstone("token", "create", "dashboard", "--role", "look")["token"], admin_token()
    headers = b"".join(header(*pair) for pair in [
        (":method", "POST"), (":scheme", "http"), (":authority", "node"), (":path", "/cellstone.v1.StoreService/Get"),
        ("authorization", "Bearer " + token), ("content-type", "application/json")])
    body = json.dumps({"x" * 5000: 1}).encode()  # The error that names this field does not fit in the server's buffer.
    callers = [socket.create_connection(addr) for _ in range(17)]
    for caller in callers:
        caller.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + h2_frame(4, 0, 0, struct.pack(">HI", 4, 0)))
        for stream in range(1, 500, 2):
            caller.sendall(h2_frame(1, 4, stream, headers) + h2_frame(0, 1, stream, body))
            time.sleep(0.002)

    def put():
        request = urllib.request.Request(
            f"http://{node['addr']}/cellstone.v1.StoreService/Put", json.dumps({"key": "order-7", "value": "p" * 8000}).encode(),
            {"Authorization": "Bearer " + admin, "Content-Type": "application/json"})
        try:
            return urllib.request.urlopen(request).status, ""
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    began = time.time()
    while (answer := put())[0] != 200 and time.time() - began < 150:
        time.sleep(1)
    print(f"After {time.time() - began:.0f} s, another token's put got", *answer)
    return answer[0] != 200


run(main)
