#!/usr/bin/env python3
"""A lone cell gets three new machines, and its first three are drained and removed, all as docs/deploy.md says. Those were the signers.
Nothing warns, and status says "healthy" until the certificates expire (after 60 s here, and 60 to 90 days by default). Then no client can connect.
The control keeps one signer."""

import time

from lib.handfleet import HandFleet
from lib.scene import CONTROL, NoScene, Verdict, judge, until


def scene() -> Verdict:
    f = HandFleet()
    f.lone_cell(cert_lifetime="60s")
    addrs = ["127.10.%d.2:7400" % i for i in (1, 2, 3)]
    for i, addr in enumerate(addrs, 1):
        f.start(f.define("new%d" % i, domain="rack-%d" % i, listen=addr, cell="east-1", region="east", join=f.join))
    until(60, "the new nodes", lambda: len(f.run("status")[1].get("nodes", [])) == 6)
    f.env["CELLSTONE_ADDR"] = ",".join(addrs)
    for name in ["n1", "n2"] if CONTROL else ["n1", "n2", "n3"]:
        for command in (["drain", name, "--timeout", "2m"], ["remove", name]):
            code = f.show("node", *command)[0]
            if code in (2, 3) and name == "n3":
                return False, "the last signer cannot be retired"
            if code:
                raise NoScene("%s could not be retired" % name)
    end = time.time() + 75
    while time.time() < end:
        code, status = f.run("status")
        if code == 0:
            last = status
        time.sleep(1)
    broken = f.show("put", "hello", "world")[0] != 0 and not last["problems"]
    return broken, ("no client can connect, and the last status was: " + last["verdict"]) if broken else "the cell serves, or status had warned"


judge(scene)
