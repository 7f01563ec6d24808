#!/usr/bin/env python3
"""docs/api.md says of disk_full that reads still work. One Redis client reads a key while another tries to write it."""
import threading
import time

from fleet import NoScene, Redis, admin_token, cellstone, run, start_cell


def main():
    nodes = start_cell(reserve=True)
    token = admin_token()
    reader = Redis(nodes[0], token)
    reader.do("SET", "{mug}stock", "10")
    cellstone("dev", "disk", "east-1", "--free", "200MiB")
    for _ in range(300):
        if "disk_full" in reader.do("SET", "{mug}other", "1"):
            break
        time.sleep(0.1)
    else:
        raise NoScene("the disks did not fill")
    alone = [reader.do("GET", "{mug}stock") for _ in range(500)]
    print(f"With no writer, {alone.count('10')} of 500 reads are answered.")

    def write(writer):
        try:
            for _ in range(20000):
                writer.do("DECR", "{mug}stock")
        except OSError:
            pass  # The fleet has been taken down.

    for _ in range(4):
        threading.Thread(target=write, args=(Redis(nodes[0], token),), daemon=True).start()
    time.sleep(0.2)
    beside = [reader.do("GET", "{mug}stock") for _ in range(500)]
    print(f"Beside four writers, {beside.count('10')} of 500 are. The others got: {set(beside) - {'10'}}")
    return beside.count("10") < 500


run(main)
