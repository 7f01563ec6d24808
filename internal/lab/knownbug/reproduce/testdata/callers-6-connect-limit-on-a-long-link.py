#!/usr/bin/env python3
"""With TLS, a node can never forward a call to a cell that is 700 ms away, whatever the deadline. The fleet itself stays healthy.

With --control the round trip is 400 ms.
"""

import http.client
import json
import ssl
import time

from lib.scene import CONTROL, NoScene, Verdict, judge
from lib.servingfleet import ServingFleet


def get(fleet: ServingFleet, addr: str, key: str) -> tuple[int, str]:
    unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # The fleet is this script's own.
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
    conn = http.client.HTTPSConnection(addr, context=unchecked, timeout=70)
    conn.request(
        "POST",
        "/cellstone.v1.StoreService/Get",
        json.dumps({"key": key}),
        {"Content-Type": "application/json", "Authorization": "Bearer " + fleet.token, "Connect-Timeout-Ms": "20000"},
    )
    reply = conn.getresponse()
    return reply.status, reply.read().decode().strip()


def scene() -> Verdict:
    fleet = ServingFleet(3, "--tls")
    where = fleet.must("locate", "stock")
    far = next(n for n in fleet.nodes.values() if n["cell"] == where["standby"])
    fleet.must("dev", "link", where["home"], far["cell"], "--delay", "200ms" if CONTROL else "350ms")
    time.sleep(3)
    code, answer = fleet.run("put", "stock", "5", "--wait-remote", "--timeout", "30s")
    print("a write that waits for that cell:", answer)
    if code != 0:
        raise NoScene("the link does not work")
    began = time.time()
    status, body = get(fleet, far["addr"], "stock")
    print(f"a read through {far['name']}: {status} after {time.time() - began:.1f} s {body}")
    print("status:", fleet.must("status")["verdict"])
    if status != 200:
        return True, "a node could not reach a healthy cell in 20 s, over a link that its own streams use"
    return False, "the promise was kept"


judge(scene)
