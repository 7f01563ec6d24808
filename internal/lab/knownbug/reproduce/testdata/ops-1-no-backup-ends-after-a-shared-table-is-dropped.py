#!/usr/bin/env python3
"""Once the last shared table of a policy has been dropped, every `backup create` starts again without end.

In the control, a second shared table of that policy stays.
"""

from lib.cli import problems, settle
from lib.devfleet import started
from lib.scene import CONTROL, Verdict, judge, path, say


def scene() -> Verdict:
    f = started(2)
    f.must("put", "order-1", "paid")
    f.must("table", "create", "trial", "--spans", "shared")
    if CONTROL:
        f.must("table", "create", "other", "--spans", "shared")
    f.must("backup", "create", path("before"))
    f.show("table", "drop", "trial", "--yes")
    settle(f)
    say("Expected: a backup of one key ends in a few seconds, as the one before the drop did.")
    code, answer = f.show("backup", "create", path("after"), "--timeout", "40s")
    rounds = answer["stderr"].count("starting again")
    if code == 0 and f.run("backup", "verify", path("after"))[1].get("keys") == 1:
        return False, "the backup was made"
    return True, "the backup started again %d times and exited %d at its timeout; status has the problems %s" % (rounds, code, problems(f))


judge(scene)
