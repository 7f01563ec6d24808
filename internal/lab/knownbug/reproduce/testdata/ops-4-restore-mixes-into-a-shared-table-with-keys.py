#!/usr/bin/env python3
"""A backup of a cell that stands alone lists its tables in the order of their random ids. The check for keys in shared tables
searches that list as if it were sorted, so it misses some, and the restore goes into a live table.

In the control, the backup is of a fleet of two cells, whose list is sorted.
"""

from lib.cli import brief
from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, path, say


def scene() -> Verdict:
    old = started(2 if CONTROL else 1)
    names = ["accounts", "baskets", "coupons", "prices", "sessions", "users"]
    for name in reversed(names):
        old.must("table", "create", name)
        old.must("put", "old", "from the backup", "--table", name)
    backup = path("backup")
    listed = [t["name"] for t in old.must("backup", "create", backup)["tables"] if t["name"] in names]
    say(f"The backup lists {listed}.")
    old.destroy()

    f = started(2)
    for name in names:
        f.must("table", "create", name, "--spans", "shared")
    say("Expected: whichever table has a key, the restore is refused with table_not_empty.")
    for name in names:
        f.must("put", "live", "written here", "--table", name)
        code, answer = f.run("backup", "restore", backup)
        say(f"  With a key in {name}: {brief(code, answer)}")
        if code == 0:
            keys = [item["key"] for item in f.must("scan", "", "--all", "--table", name)["items"]]
            return True, f"the restore exited 0, and the live table {name} now has the keys {keys}"
        if answer["error"]["code"] != "table_not_empty":
            raise NoScene("it was refused for another reason")
        f.must("delete", "live", "--table", name)
    return False, "each restore was refused"


judge(scene)
