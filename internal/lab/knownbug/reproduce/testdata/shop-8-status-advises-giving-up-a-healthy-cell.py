#!/usr/bin/env python3
"""A third cell is added, and its files lack the line `cell`, whose default is east-1. The real east-1 is healthy.
Status at a new node advises failing that one over and forgetting it, and `cell init` advises starting or replacing the directory, which is up.
The control gives the cell a name."""

import json
import re

from lib.handfleet import HandFleet
from lib.scene import CONTROL, NoScene, Verdict, judge


def scene() -> Verdict:
    f = HandFleet()
    f.fleet()
    join = ["127.22.%d.1:7400" % i for i in (1, 2, 3)]
    for i, addr in enumerate(join, 1):
        name = f.define("north-1-n%d" % i, domain="rack-%d" % i, listen=addr, region="north", join=join, directory=f.directory)
        if CONTROL:
            f.settings[name]["cell"] = "north-1"
        f.start(name)
    answer = f.show("cell", "init", "--addr", join[0], "--timeout", "30s")[1]
    status = f.must("status")
    if not status["directory"]["quorum"] or any(c.get("silent") for c in status["cells"]):
        raise NoScene("the fleet is not well")
    f.env["CELLSTONE_ADDR"] = join[0]
    problems = [str(p) for p in f.problems()]
    print("  status:", *problems, sep="\n    ")
    wrong = []
    if any(re.search(r"fail.* over and forget", p) and not re.search(r"\bif\b|unless", p) for p in problems):
        wrong.append("status advises failing over and forgetting a healthy cell")
    if "a new directory" in json.dumps(answer):
        wrong.append("`cell init` advises starting or replacing a directory that answers")
    return bool(wrong), "; ".join(wrong) or "no such advice is given"


judge(scene)
