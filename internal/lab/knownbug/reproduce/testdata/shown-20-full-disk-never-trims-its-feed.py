#!/usr/bin/env python3
"""Another file takes a disk's last room. The feed's 100 MiB then pass their retention, and are never trimmed, so writes stay refused.

The file leaves so little that deletes are refused too. In the control, only puts are.
"""

import os
import shutil
import time

from lib.devfleet import BRISK_NODES, Fleet, b64
from lib.scene import CONTROL, Json, NoScene, Verdict, faults, judge, say, until, within

LEFT_MIB = 50 if CONTROL else 24


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.small_disks("east-1", 500)
    f.up(1, *BRISK_NODES, "--log-size=16MiB")
    f.must("table create pages --feed 80s")
    node, began = f.addrs["east-1-n1"], time.time()

    def refused(method: str, **more: Json) -> bool:
        return bool(f.call(node, "StoreService/" + method, dict(table="pages", key="probe", **more), 1)[1].get("code") == "disk_full")

    for _ in range(200):
        until(
            20,
            "a put",
            lambda: f.call(node, "StoreService/Put", {"table": "pages", "key": "page", "value_bytes": b64(os.urandom(1 << 19))})[0] == 200,
        )
    wrote = time.time()

    time.sleep(10)  # Flushes and compactions end, so that what is free stays so.
    for path in f.disks:
        with open(os.path.join(path, "other"), "wb") as file:
            file.write(bytes(shutil.disk_usage(path).free - (LEFT_MIB << 20)))
    if not within(6, lambda: refused("Put", value="x") if CONTROL else refused("Delete"), 0.1):
        raise NoScene("the disks did not look full")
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
