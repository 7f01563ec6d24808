#!/usr/bin/env python3
"""docs/redis.md: a node that is stopped on purpose gives a client that is still sending up to 10 s to take its replies.

A client pipelines GET and INCR, and reads its replies at about 1 MB/s, while its node is stopped. It exits 1 if the
connection ends within those 10 s, and an INCR that took effect was not answered.
"""
import socket
import threading
import time

from fleet import NoScene, address, admin_token, attempt, run, start_cell


def encode(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word.encode()) for word in words)


def connect(node):
    """Returns a connection with a small receive buffer, and its replies."""
    conn = socket.socket()
    conn.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    conn.settimeout(30)
    conn.connect(address(node))
    replies = conn.makefile("rb")
    conn.sendall(encode("AUTH", admin_token()))
    replies.readline()
    return conn, replies


def keep_sending(conn):
    try:
        while True:
            conn.sendall((encode("GET", "page") + encode("INCR", "visits")) * 10)
            time.sleep(0.002)
    except OSError:
        pass


def count_answers(replies):
    answered = 0
    try:
        for line in replies:
            if line.startswith(b":"):
                answered += 1
                time.sleep(0.002)
    except OSError:
        pass
    return answered


def main():
    nodes = start_cell()
    conn, replies = connect(nodes[0])
    conn.sendall(encode("SET", "page", "x" * 2000))
    replies.readline()

    began = time.monotonic()
    threading.Thread(target=keep_sending, args=(conn,), daemon=True).start()
    threading.Timer(0.3, attempt, ("dev", "stop", nodes[0]["name"])).start()
    answered = count_answers(replies)
    elapsed = time.monotonic() - began
    if elapsed > 10:
        raise NoScene("the client took over 10 s to read its replies")

    time.sleep(2)
    conn, replies = connect(nodes[1])
    conn.sendall(encode("INCRBY", "visits", "0"))
    applied = int(replies.readline()[1:])
    print(f"The connection ended after {elapsed:.1f} s. {applied - answered} of {applied} INCRs took effect with no reply.")
    return applied != answered


run(main)
