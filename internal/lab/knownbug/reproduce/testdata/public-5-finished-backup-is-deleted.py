#!/usr/bin/env python3
"""`backup create` copies every key, then fails and deletes the backup, if the folder above may be entered but not listed.

In the control the folder above may be listed.
"""

import os
import subprocess

from lib.cli import result
from lib.devfleet import Fleet
from lib.scene import CONTROL, Verdict, judge

BOUND_BY_MODES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def scene() -> Verdict:
    f = Fleet()
    f.up(1)
    f.must("put", "order-1", "paid")
    area, folder = f"{f.dir}/backups", f"{f.dir}/backups/shop"
    os.makedirs(folder)
    os.chmod(area, 0o555 if CONTROL else 0o111)
    subprocess.run([*BOUND_BY_MODES, "sh", "-c", 'touch "$0/x" && rm "$0/x"', folder], check=True)
    code, answer = result(f.spawn("backup", "create", folder, prefix=BOUND_BY_MODES))
    if code == 0 and f.run("backup", "verify", folder)[0] == 0:
        return False, "the backup was made, and verifies"
    return True, f"backup create exited with {code}, and left {os.listdir(folder)}: {answer}"


judge(scene)
