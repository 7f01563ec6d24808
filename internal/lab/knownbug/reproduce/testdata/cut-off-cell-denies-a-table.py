#!/usr/bin/env python3
"""A cell that cannot reach the directory must not call a request invalid because it has not heard of its table."""
from fleet import admin_token, attempt, cellstone, list_nodes, run, start_fleet


def main():
    start_fleet(cells=3)
    addrs = {n["cell"]: n["addr"] for n in list_nodes()}
    token = admin_token()
    east = ("--addr", addrs["east-1"], "--token", token)
    cellstone("dev", "cut", "north-1")
    cellstone(*east, "table", "create", "orders", "--regions", "east,west", "--timeout", "60s")
    cellstone(*east, "put", "--table", "orders", "order-7", "paid")
    done = attempt("--addr", addrs["north-1"], "--token", token, "--timeout", "4s", "get", "--table", "orders", "order-7")
    print(f"Through north-1: exit {done.returncode}, {done.stdout.decode().strip()}")
    return done.returncode == 2


run(main)
