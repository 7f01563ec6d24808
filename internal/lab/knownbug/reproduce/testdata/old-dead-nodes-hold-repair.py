#!/usr/bin/env python3
"""One machine fails at a time, and its replicas must be rebuilt, however many have failed and been repaired before.

A cell has three storage nodes. In each round one dies for good, and a machine with a new name joins its rack. The next round
begins once status has settled. The script exits with 1 if a repair is not done in a minute, with 0 after four rounds, and
with 2 if it could not set its scene.
"""
import json
import time

from fleet import attempt, cellstone, run, start_cell


def status():
    return json.loads(attempt("status").stdout or "{}")


def repaired(s, dead):
    held = [n["replicas"] for n in s.get("nodes", []) if n["name"] == dead]
    return s.get("settled") and not any(held) and s["cells"][0]["can_lose"] == 1


def main():
    start_cell("--dead-after=4s")
    cellstone("put", "stock", "10")
    for failure in range(1, 5):
        victim = next(n for n in status()["nodes"] if n["state"] == "live")
        cellstone("dev", "kill", victim["name"])
        cellstone("dev", "add", "--domain", victim["domain"])
        deadline = time.monotonic() + 60
        while not repaired(s := status(), victim["name"]):
            if time.monotonic() > deadline:
                print(f"failure {failure}, a minute later: {s.get('verdict')}")
                for problem in s.get("problems", []):
                    print("   ", problem["message"])
                return True
            time.sleep(0.5)
        print(f"failure {failure} was repaired: {s['verdict']} ({len(s['problems'] or [])} problems)", flush=True)
    return False


run(main)
