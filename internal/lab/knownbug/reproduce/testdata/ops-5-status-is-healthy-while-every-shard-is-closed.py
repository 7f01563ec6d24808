#!/usr/bin/env python3
"""After an interrupted repair every cart is refused with shard_closed, and status calls the fleet healthy and settled.

In the control, the repair runs to its end.
"""

import signal
import time

from lib.cli import brief, result, settle
from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, path, say, until


def scene() -> Verdict:
    f = started(2)
    f.must("inventory", "create", "default")
    with open(path("stock.csv"), "w") as file:
        file.write("item,units\nmug,1000\n" + "".join("item-%d,5\n" % i for i in range(30000)))
    f.must("stock", "import", path("stock.csv"), "--request-id", "first")
    settle(f)
    early, late = (f.must("cart", "new")["id"] for _ in range(2))
    repair = f.spawn("inventory", "check", "default", "--repair")
    if not CONTROL:
        until(20, "the repair to close a shard", lambda: f.run("cart", "hold", early, "mug=1")[0] == 3, 0)
        repair.send_signal(signal.SIGINT)
    say("  The repair: " + brief(*result(repair)))
    time.sleep(20)
    code, answer = f.show("cart", "place", late, "mug=1")
    closed = answer.get("error", {}).get("code") == "shard_closed"
    if code != 0 and not closed or closed == CONTROL:
        raise NoScene("the repair did not leave the shards as the scene needs them")
    status = f.must("status")
    say("Expected: status has the problem shard_closed, with the state in_repair, exactly if carts are refused for that.")
    say("  Status, 20 s later: %s" % {k: status.get(k) for k in ("verdict", "settled", "problems", "closed_shards")})
    if closed != any(p["code"] == "shard_closed" for p in status.get("problems") or []):
        return True, "no cart is taken, and status says: " + status["verdict"]
    return False, "status agrees with the shards"


judge(scene)
