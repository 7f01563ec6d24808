#!/usr/bin/env python3
"""Two cells of one fleet both name their nodes n1, n2, n3 and b1. Nothing refuses that, and status is healthy.
`job logs` then leaves out a task in silence, and `node wait` calls a dead node ready.
The control gives each node a name of its own."""

import time

from lib.handfleet import HandFleet
from lib.scene import CONTROL, Json, NoScene, Verdict, judge


class ShortNames(HandFleet):
    def define(self, name: str, signer: bool = False, **settings: Json) -> str:
        super().define(name, signer, **settings)
        self.settings[name]["name"] = name.split("-")[-1]
        return name


def scene() -> Verdict:
    f = HandFleet() if CONTROL else ShortNames()
    try:
        f.fleet(batch=1)
    except NoScene:
        refused = [n for n in f.processes if f.exit_code(n) == 2]
        if not CONTROL and (refused or any("n1" in str(p) and "name" in str(p) for p in f.problems())):
            return False, "the second use of a name is refused or reported"
        raise
    wrong = []
    f.must("job", "run", "--name", "hello", "--count", "2", "--spread", "cells", "--wait", "--timeout", "90s", "--", "echo", "hello")
    code, logs = f.show("job", "logs", "hello")
    if code == 0 and not logs["silent"] and {line["task"] for line in logs["lines"]} != {0, 1}:
        wrong.append("`job logs` gave one task of two, and named no silent node")
    f.kill("west-1-n2")
    time.sleep(3)
    if f.show("node", "wait", f.settings["west-1-n2"]["name"], "--addr", f.settings["east-1-n1"]["listen"], "--timeout", "10s")[0] == 0:
        wrong.append("`node wait` exited 0 for the name of a dead node")
    return bool(wrong), "; ".join(wrong) or "the logs are whole, and `node wait` waits"


judge(scene)
