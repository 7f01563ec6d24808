#!/usr/bin/env python3
"""docs/redis.md says that a node which is stopped on purpose first answers all that it has read. A client pipelines GET
and INCR, and reads its replies steadily, while its node is stopped. Every INCR that took effect must have been answered."""
import threading
import time

from fleet import Redis, admin_token, cellstone, run, start_cell


def main():
    nodes = start_cell()
    token = admin_token()
    client = Redis(nodes[0], token, receive_buffer=64 << 10)
    client.do("SET", "page", "x" * 2000)

    def send():
        try:
            for _ in range(5000):
                client.send(*[("GET", "page"), ("INCR", "visits")] * 10)
                time.sleep(0.002)
        except OSError:
            pass

    threading.Thread(target=send, daemon=True).start()
    threading.Timer(0.3, cellstone, ("dev", "stop", nodes[0]["name"])).start()
    answered = 0
    try:
        while True:
            reply = client.receive()
            if reply[:1] == ":":
                answered += 1
                time.sleep(0.0004)  # About 4 MB a second.
    except OSError as error:
        print("The connection ended:", error)
    time.sleep(2)
    applied = int(Redis(nodes[1], token).do("GET", "visits"))
    print(f"{applied} INCRs took effect, and {answered} were answered.")
    return applied != answered


run(main)
