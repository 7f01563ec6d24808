#!/usr/bin/env python3
"""`import --if-absent` of keys that all exist stores each value a second time, and so fills the disks.

The disks hold 440 MiB, and the table takes about half. The import's values have one byte. The control reads the keys instead.
"""

import json
import os
import time

from lib.cli import code_of
from lib.devfleet import BRISK_NODES, Fleet, b64
from lib.scene import CONTROL, NoScene, Verdict, faults, judge, path, say, until, within

KEYS = 400


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.small_disks("east-1", 440)
    f.up(1, *BRISK_NODES, "--log-size=16MiB")
    for table in ("images", "orders"):
        f.must("table create " + table)
    node = f.addrs["east-1-n1"]
    for n in range(KEYS):
        until(
            20,
            "a put",
            lambda: f.call(node, "StoreService/Put", {"table": "images", "key": "k%d" % n, "value_bytes": b64(os.urandom(500000))})[0] == 200,
        )
    time.sleep(10)
    before = f.used_mib()
    say(f"the disks have {before} MiB")
    with open(path("rows.jsonl"), "w") as file:
        file.writelines(json.dumps({"key": "k%d" % n, "value": "x"}) + "\n" for n in range(KEYS))
    if CONTROL:
        f.show("export {} --table images".format(path("out.jsonl")))
    else:
        f.show("import {} --table images --if-absent --rate 40".format(path("rows.jsonl")))
    time.sleep(5)
    say(f"the disks have {f.used_mib()} MiB; expected: calls that changed nothing leave room for an order")
    if within(45, lambda: f.run("put order-1 x --table orders")[0] == 0, 2):
        return faults([])
    if code_of(f.show("put order-1 x --table orders")[1]) != "disk_full":
        raise NoScene("the order failed for another reason")
    return faults(["failed conditions took %d MiB, and every write is refused" % (f.used_mib()[0] - before[0])])


judge(scene)
