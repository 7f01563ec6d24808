#!/usr/bin/env python3
"""Twelve services with `spread: cells` have two tasks in each of three cells. A fourth cell is added, and the fleet settles.
45 s later, some still have no task in one of the regions. The control adds no cell.
"""

import time
from collections import Counter

from lib.cli import settle
from lib.devfleet import Fleet
from lib.scene import CONTROL, NoScene, Verdict, judge, until

NAMES = ["checkout"] + [f"web-{i}" for i in range(11)]


def scene() -> Verdict:
    f = Fleet()
    f.up(3, small=False)

    def places(name: str) -> Counter[str]:
        return Counter(task["cell"] for task in f.must("job status", name)["tasks"] if task["state"] == "running")

    for name in NAMES:
        f.must("job run --service --pool checkout --count 6 --spread cells --wait --timeout 1m --name", name, "--", "sleep", "900")
        if sorted(places(name).values()) != [2, 2, 2]:
            raise NoScene(f"{name} did not start evenly")
    if not CONTROL:
        f.must("dev add-cell --region east")
        until(90, "spans in the new cell", lambda: any(cell["name"] == "east-2" and cell.get("homes") for cell in f.must("status")["cells"]), 0.5)
    settle(f, 180)
    end = time.time() + 45
    while True:
        now = {name: places(name) for name in NAMES}
        running = all(cells.total() == 6 for cells in now.values())
        lost = {name: dict(cells) for name, cells in now.items() if len({cell.split("-")[0] for cell in cells}) < 3}
        if running and not lost:
            return False, "every service runs in all three regions"
        if time.time() > end:
            break
        time.sleep(3)
    if not running:
        raise NoScene("some tasks do not run")
    return True, f"45 s after the fleet settled, {len(lost)} of {len(NAMES)} services have left a region: {lost}"


judge(scene)
