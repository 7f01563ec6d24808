#!/usr/bin/env python3
"""The restore of an increment keeps its changes in $TMPDIR. If that fills, the command prints errors without end, and neither
its --timeout nor SIGTERM ends it.

In the control, the folder has room.
"""

import json
import os
import subprocess

from lib.devfleet import started
from lib.scene import CONTROL, PROGRAM, NoScene, Verdict, judge, path, say


def scene() -> Verdict:
    f = started(1)
    f.must("table", "create", "photos", "--feed", "1h")
    backup = path("backup")
    f.must("backup", "create", backup, "--incremental")
    with open(path("rows.jsonl"), "w") as file:
        file.writelines(json.dumps({"key": "k%d" % i, "value": os.urandom(50).hex() * 1000}) + "\n" for i in range(2200))
    f.must("import", path("rows.jsonl"), "--table", "photos")
    f.must("backup", "create", backup, "--incremental")

    small = path("small")
    os.mkdir(small)
    mounted = 'mount -t tmpfs -o size=%s none "$TMPDIR" || exit 99; exec "$@"' % ("512m" if CONTROL else "1m")
    restore = [PROGRAM, "backup", "restore", backup, "--table", "photos", "--as", "before", "--dry-run", "--timeout", "20s"]
    with open(path("said"), "w") as said:
        p = subprocess.Popen(["unshare", "--mount", "sh", "-c", mounted, "sh", *restore], env=dict(f.env, TMPDIR=small), stdout=said, stderr=said)
    say("Expected: the command ends, with an error if it must, within its timeout of 20 s.")
    for seconds in (40, 15):
        try:
            code = p.wait(seconds)
        except subprocess.TimeoutExpired:
            p.terminate()
            continue
        if code == 99:
            raise NoScene("no tmpfs could be mounted")
        return seconds != 40, "it exited %d%s" % (code, "" if seconds == 40 else ", but only after SIGTERM")
    lines = open(path("said")).read().splitlines()
    return True, "it still runs after 55 s and a SIGTERM, and has printed %d lines such as: %s" % (len(lines), lines[-2])


judge(scene)
