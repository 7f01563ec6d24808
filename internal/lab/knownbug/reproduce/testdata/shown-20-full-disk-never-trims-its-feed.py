#!/usr/bin/env python3
"""Another file takes a disk's last room. The feed's 100 MiB then pass their retention, and are never trimmed, so writes stay refused.

The file grows until deletes are refused too. In the control it stops once puts are refused.
"""

import os
import shutil
import time

from lib.devfleet import BRISK_NODES, Fleet, b64
from lib.scene import CONTROL, Json, NoScene, Verdict, faults, judge, say, until, within


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.small_disks("east-1", 500)
    f.up(1, *BRISK_NODES, "--log-size=16MiB")
    f.must("table create pages --feed 80s")
    node, began = f.addrs["east-1-n1"], time.time()

    def refused(method: str, **more: Json) -> bool:
        return bool(f.call(node, "StoreService/" + method, dict(table="pages", key="probe", **more), 1)[1].get("code") == "disk_full")

    for n in range(200):
        until(
            20,
            "a put",
            lambda: f.call(node, "StoreService/Put", {"table": "pages", "key": "page", "value_bytes": b64(os.urandom(1 << 19))})[0] == 200,
        )
    wrote = time.time()

    def full() -> bool:
        # A node that is short of space compacts its store, so a first refusal may pass.
        return not within(6, lambda: not (refused("Put", value="x") if CONTROL else refused("Delete")), 1)

    while not full():
        for path in f.disks:
            with open(os.path.join(path, "other"), "ab") as file:
                free = shutil.disk_usage(path).free >> 20
                file.write(bytes((free - 160 if free > 180 else 15 if free > 35 else 0) << 20))
        time.sleep(1.5)
    if time.time() > began + 78:
        raise NoScene("the disks were not full before the feed's first changes were due")
    say(f"the disks have {f.used_mib()} MiB; expected: the feed is trimmed after 80 s, and writes are taken again")
    if within(wrote + 150 - time.time(), lambda: f.run("put probe x --table pages")[0] == 0, 3):
        say(f"the disks have {f.used_mib()} MiB")
        return faults([])
    say(f"the disks have {f.used_mib()} MiB")
    f.show("put probe x --table pages")
    return faults(["70 s after its retention, the feed still fills the disks"])


judge(scene)
