#!/usr/bin/env python3
"""In a cell that stands alone, `inventory create` is interrupted with Ctrl-C, and the operator thinks better of it. No list shows
what it left, and no command drops that. Every later backup verifies, and its restore fails before it has loaded a key.

In the control, the inventory is created whole.
"""

import signal
import time

from lib.cli import brief, result
from lib.devfleet import Fleet, started
from lib.scene import CONTROL, Verdict, judge, path, say


def interrupt_a_creation(f: Fleet) -> None:
    for i in range(30):
        name = "shop%d" % i
        creation = f.spawn("inventory", "create", name)
        time.sleep(0.05 + 0.03 * i)
        creation.send_signal(signal.SIGINT)
        answer = result(creation)
        time.sleep(3)
        parts = {r["table"] for r in f.must("ranges")["ranges"] if r["table"].startswith(name + ":")}
        if 0 < len(parts) < 3:
            say(f"  `inventory create {name}` was interrupted, and left {sorted(parts)}: {brief(*answer)}")
            return
        if parts and answer[0] == 0:
            say("  No interruption left a part of an inventory.")
            return


def scene() -> Verdict:
    old = started(1)
    old.must("put", "order-1", "paid")
    if CONTROL:
        old.must("inventory", "create", "shop")
    else:
        interrupt_a_creation(old)
    old.show("inventory", "list")
    backup = path("backup")
    old.must("backup", "create", backup)
    old.must("backup", "verify", backup)
    old.destroy()

    new = started(1)
    say("Expected: the backup, which verifies, is restored.")
    new.show("backup", "restore", backup, "--dry-run")
    code, _ = new.show("backup", "restore", backup)
    if code != 0:
        code, _ = new.show("backup", "restore", backup)
    if code == 0 and new.run("get", "order-1")[0] == 0:
        return False, "the key is restored"
    return True, "the restore fails each time, and order-1 is %s" % ("there" if new.run("get", "order-1")[0] == 0 else "not there")


judge(scene)
