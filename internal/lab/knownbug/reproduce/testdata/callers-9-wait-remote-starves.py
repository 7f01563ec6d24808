#!/usr/bin/env python3
"""While a standby is over 2 s behind, a steady flow of wait_remote writes through one client all fail, whatever their deadlines.

The link between a home and its standby takes 1.2 s each way. One write is sent to a node of the home every half second, with 25 s to
succeed. With --control the same writes at the same times are each made by a command of their own.
"""

import collections
import threading
import time

from lib.scene import CONTROL, NoScene, Verdict, judge
from lib.servingfleet import ServingFleet

SECONDS, PATIENCE = 40, 25


def scene() -> Verdict:
    fleet = ServingFleet(3)
    where = fleet.must("locate", "{orders}")
    addr = next(n["addr"] for n in fleet.nodes.values() if n["cell"] == where["home"])
    fleet.must("put", "{orders}first", "paid", "--wait-remote")
    fleet.must("dev", "link", where["home"], where["standby"], "--delay", "1200ms")
    time.sleep(5)

    def through_node(key: str) -> str:
        status, headers, _ = fleet.call("Put", {"key": key, "value": "paid", "wait_remote": True}, addr, {"Connect-Timeout-Ms": f"{PATIENCE}000"})
        return "ok" if status == 200 else f"{headers['Cellstone-Outcome']} ({headers['Cellstone-Code']})"

    def by_command(key: str) -> str:
        code, answer = fleet.run("put", key, "paid", "--wait-remote", "--timeout", f"{PATIENCE}s")
        return "ok" if code == 0 else "{outcome} ({code})".format(**answer["error"])

    began = time.time()
    if through_node("{orders}alone") != "ok":
        raise NoScene("a write fails even by itself")
    print(f"a write by itself takes {time.time() - began:.1f} s")

    results, beside = {}, []

    def write(i: int) -> None:
        began = time.time()
        results[i] = (by_command if CONTROL else through_node)(f"{{orders}}{i}"), time.time() - began

    threads = [threading.Thread(target=write, args=(i,)) for i in range(2 * SECONDS)]
    for i, thread in enumerate(threads):
        thread.start()
        if i % 20 == 10:
            threading.Thread(target=lambda i=i: beside.append(by_command(f"{{orders}}beside-{i}"))).start()
        time.sleep(0.5)
    for thread in threading.enumerate():
        if thread is not threading.current_thread():
            thread.join()
    print("status:", fleet.must("status")["verdict"])
    print("writes made by separate commands meanwhile:", beside)
    # The last writes are released when the flow stops, so only those whose whole deadline lies within it are judged.
    judged = [results[i] for i in range(2 * (SECONDS - PATIENCE))]
    outcomes = collections.Counter(outcome for outcome, _ in judged)
    print(f"the first {len(judged)} writes: {dict(outcomes)}; the slowest took {max(took for _, took in judged):.1f} s")
    if any(outcome != "ok" for outcome in beside):
        raise NoScene("the stream does not keep up")
    if failed := len(judged) - outcomes["ok"]:
        return True, f"{failed} of {len(judged)} wait_remote writes failed after {PATIENCE} s, though the standby confirms each within seconds"
    return False, "the promise was kept"


judge(scene)
