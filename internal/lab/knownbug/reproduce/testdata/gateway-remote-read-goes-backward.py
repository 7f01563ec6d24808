#!/usr/bin/env python3
"""P5 says that within an epoch remote reads never go backward through one node's gateway. Different tokens read one
counter through one node, one after the other, while its standby is replaced by a slower one."""
import json
import threading
import time
import urllib.request

from fleet import NoScene, admin_token, cellstone, list_nodes, run, start_fleet


def call(addr, token, method, **message):
    request = urllib.request.Request(
        f"http://{addr}/cellstone.v1.StoreService/{method}", json.dumps(message).encode(),
        {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
    try:
        return json.load(urllib.request.urlopen(request, timeout=15))
    except OSError:
        return None


def start_cells():
    start_fleet(cells=4)
    nodes = [n for n in list_nodes() if not n["name"].startswith("directory")]
    return {n["cell"]: n["addr"] for n in nodes}


def keep_counting(addr, key, seconds):
    token, end = admin_token(), time.time() + seconds

    def count():
        while time.time() < end:
            call(addr, token, "Add", key=key, by=1)
            time.sleep(0.02)

    threading.Thread(target=count, daemon=True).start()


def replace_standby_with_a_slower_one(cells, home, standby):
    for other in cells:
        if other not in (home, standby):
            cellstone("dev", "link", home, other, "--delay", "400ms")
    cellstone("cell", "drain", standby, "--detach")


def describe(answer):
    return f"value {answer.get('value')} from {answer['cell']} in epoch {answer['epoch']}, watermark {answer['standby']['watermark']}"


def goes_backward(first, second):
    return first["epoch"] == second["epoch"] and int(second.get("value", 0)) < int(first.get("value", 0))


def main():
    cells = start_cells()
    first_token, *unused = (cellstone("token", "create", f"reader-{i}", "--role", "read:default")["token"] for i in range(40))
    where = cellstone("locate", "counter")
    home, standby = where["home"], where["standby"]
    gateway, end = cells[standby], time.time() + 110
    keep_counting(cells[home], "counter", 120)
    state = {"answer": None, "since": time.time()}

    def read_with_the_first_token():
        while time.time() < end:
            state["since"] = time.time()
            state["answer"] = call(gateway, first_token, "Get", key="counter", remote=True) or state["answer"]
            time.sleep(0.01)

    threading.Thread(target=read_with_the_first_token, daemon=True).start()
    time.sleep(2)
    replace_standby_with_a_slower_one(cells, home, standby)

    # When the first token's read is held up, another token reads. It is compared with the first one's last answer.
    while time.time() < end and unused and state["answer"]["cell"] == standby:
        time.sleep(0.01)
        if time.time() - state["since"] > 0.1:
            first = state["answer"]
            second = call(gateway, unused.pop(), "Get", key="counter", remote=True)
            if second and second["cell"] != standby:
                print("One token read", describe(first))
                print("Then another read", describe(second))
                return goes_backward(first, second)
    raise NoScene("no read fell in the moment when the standby was replaced")


run(main)
