#!/usr/bin/env python3
"""While a standby's cell is down, writes that wait for it get the home to refuse plain reads and writes.

Forty callers of the command line each put 1 MiB every 10 s. Meanwhile another one reads and
writes another key. The trigger is wait_remote on the large writes. The control sends at least as many without it."""

import os
import threading
import time

from lib.devfleet import Fleet
from lib.keys import find_key
from lib.scene import CONTROL, Verdict, judge

CALLERS, SIZE, SECONDS = 40, 1 << 20, 20


def scene() -> Verdict:
    f = Fleet()
    f.up(2)
    big, place = find_key(f, lambda p: p["home"] == "east-1", prefix="invoice-")
    small, _ = find_key(f, lambda p: p["home"] == "east-1" and p["leader"] == place["leader"], prefix="stock-")
    f.must("dev", "kill", "west-1")
    time.sleep(3)
    f.must("put", small, "1")
    path = os.path.join(f.dir, "value")
    with open(path, "wb") as value:
        value.write(os.urandom(SIZE))
    end, sent = time.time() + SECONDS, []

    def write(number: int) -> None:
        time.sleep(10 * number / CALLERS)
        while time.time() < end:
            began = time.time()
            sent.append(f.run("put", big, "--value-file", path, *([] if CONTROL else ["--wait-remote"]))[0])
            time.sleep(max(0, min(began + 10, end) - time.time()))

    callers = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(CALLERS)]
    for caller in callers:
        caller.start()
    calls, failed, slowest = 0, [], 0.0
    while time.time() < end:
        for call in ("get", small), ("add", small, "--by=1"):
            began = time.time()
            code, answer = f.run(*call, "--timeout", "1s")
            calls, slowest = calls + 1, max(slowest, time.time() - began)
            if code != 0:
                failed.append(call[0] + ": " + answer["error"]["code"])
        time.sleep(0.1)
    for caller in callers:
        caller.join()
    print("Large writes by exit code:", {s: sent.count(s) for s in set(sent)})
    print("Plain calls: %d, the slowest %.2f s, failed: %s" % (calls, slowest, {s: failed.count(s) for s in set(failed)}))
    return len(failed) > 1, "%d of %d plain reads and writes failed" % (len(failed), calls)


judge(scene)
