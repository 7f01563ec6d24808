#!/usr/bin/env python3
"""A node that was cut off while a cell was added denies that cell's orders, and a listing through a cut-off cell leaves them out.

One node of north-1 is cut off. All of west-1 is cut off and failed over. A cell is added, and an order is placed there.
Clients can still reach every node. The control adds the cell before the cuts.
"""

from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Verdict, faults, judge, say, until


def add_cell(f: Fleet) -> str:
    f.must("dev add-cell --timeout 60s", tries=1)
    cart: str = until(60, "the new cell to get a shard", lambda: f.run("cart new --cell east-2")[1].get("id"))
    f.must(f"cart place {cart} mug=2 --timeout 30s")
    say(f"order {cart} is acknowledged")
    return cart


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES, nodes=4)
    f.must("inventory create default --feed 1h --timeout 60s")
    f.must("dev up --detach --netem=false --timeout 90s", tries=1)  # This waits until the fleet has settled.
    f.must("stock add mug --by 600 --request-id first")
    f.must("cart place {} mug=1".format(f.must("cart new --cell east-1")["id"]))
    lone, west = f.addrs["north-1-n4"], ",".join(f.addrs["west-1-n%d" % n] for n in range(1, 5))
    if CONTROL:
        cart = add_cell(f)
        f.must("dev up --detach --netem=false --timeout 90s", tries=1)  # This waits until the fleet has settled.
    f.must("dev cut north-1-n4")
    f.must("dev cut west-1")
    f.must("cell failover west-1 --max-loss 5m --timeout 40s")
    if not CONTROL:
        cart = add_cell(f)
    until(60, "a listing through the healthy cells", lambda: cart in [c["id"] for c in f.run("cart list")[1].get("carts", [])])

    wrong = []
    say("expected: each answer has the order, or is a refusal")
    for line in ("cart get " + cart, f"cart place {cart} mug=2"):
        code, answer = f.show(line, "--addr", lone, "--token", f.token)
        if code in (1, 2):
            wrong.append("`{}` at one cut-off node says {}".format(" ".join(line.split()[:2]), answer.get("error", answer).get("code")))
    status, answer = f.call(lone, "InventoryService/GetCart", {"id": cart}, 3)
    say("GetCart in JSON -> %d %s" % (status, answer))
    if status == 400:
        wrong.append("GetCart there says " + answer["code"])
    for line, rows, name in (("cart list", "carts", "id"), ("changes --inventory default --scan-first", "changes", "key")):
        code, answer = f.run(line, "--addr", west, "--token", f.token)
        ids = [row[name] for row in answer.get(rows, [])]
        say("$ cellstone %s, through west-1 -> exit %d, more: %s, %s" % (line, code, answer.get("more", False), ids))
        if code == 0 and cart not in ids and not answer.get("more"):
            wrong.append(f"`{line}` exits 0 without the order")
    return faults(wrong)


judge(scene)
