#!/usr/bin/env python3
"""A lag limit refuses writes, and not reads. The standby is down. One Redis client reads a key while another tries to write it."""
import threading
import time

from fleet import NoScene, Redis, admin_token, cellstone, run, start_fleet


def main():
    nodes = start_fleet(cells=2)
    token = admin_token()
    cellstone("table", "create", "limited", "--lag-limit", "1s")
    home = cellstone("put", "{mug}stock", "10", "--table", "limited")["cell"]
    nodes = [n for n in nodes if n["cell"] == home]
    reader = Redis(nodes[0], token, table="limited")
    cellstone("dev", "kill", "west-1" if home == "east-1" else "east-1")
    for _ in range(300):
        if "lag_exceeds_limit" in reader.do("SET", "{mug}other", "1"):
            break
        time.sleep(0.1)
    else:
        raise NoScene("no write was refused")
    alone = [reader.do("GET", "{mug}stock") for _ in range(500)]
    print(f"With no writer, {alone.count('10')} of 500 reads are answered.")

    def write(writer):
        try:
            for _ in range(20000):
                writer.do("DECR", "{mug}stock")
        except OSError:
            pass  # The fleet has been taken down.

    for _ in range(4):
        threading.Thread(target=write, args=(Redis(nodes[0], token, table="limited"),), daemon=True).start()
    time.sleep(0.2)
    beside = [reader.do("GET", "{mug}stock") for _ in range(500)]
    print(f"Beside four writers, {beside.count('10')} of 500 are.")
    return beside.count("10") < 500


run(main)
