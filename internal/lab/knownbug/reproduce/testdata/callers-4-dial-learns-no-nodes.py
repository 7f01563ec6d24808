#!/usr/bin/env python3
"""A Go client that has dialed, and has made no call yet, never works again once its first address is gone.

It uses examples/checkout. One node of three is stopped between the shop's start and its first order.
With --control the shop takes one order before that.
"""

import os
import re
import subprocess
import time
import urllib.error
import urllib.request

from lib.scene import CONTROL, NoScene, Verdict, judge
from lib.servingfleet import ServingFleet


def order(url: str) -> tuple[int, str]:
    request = urllib.request.Request(url, b'[{"item":"mug","quantity":1}]', method="PUT")
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as reply:
            return reply.status, reply.read().decode().strip()
    except urllib.error.HTTPError as reply:
        return reply.code, reply.read().decode().strip()


def scene() -> Verdict:
    fleet = ServingFleet(1)
    binary = os.path.join(fleet.dir, "checkout")
    if subprocess.run(["go", "build", "-o", binary, "github.com/cellstone/cellstone/examples/checkout"]).returncode != 0:
        raise NoScene("cannot build examples/checkout")
    fleet.must("put", "{mug}/stock", "100")
    first = next(iter(fleet.nodes.values()))
    shop = subprocess.Popen(
        [binary, "-addr", first["addr"], "-listen", "127.0.0.1:0"], env={"CELLSTONE_TOKEN": fleet.token}, stderr=subprocess.PIPE, text=True
    )
    try:
        assert shop.stderr
        url = re.findall(r"http://\S+", shop.stderr.readline())[0]
        if CONTROL:
            print("before:", *order(url + "0"))
        time.sleep(5)
        fleet.must("dev", "stop", first["name"])
        print("the cell still serves:", fleet.must("get", "{mug}/stock"))
        answers = [order(url + str(i)) for i in (1, 2)]
    finally:
        shop.kill()
        shop.wait()
    for answer in answers:
        print("after:", *answer)
    if any(status != 200 for status, _ in answers):
        return True, "the client had been connected for 5 s, and failed every call once its first address was gone"
    return False, "the promise was kept"


judge(scene)
