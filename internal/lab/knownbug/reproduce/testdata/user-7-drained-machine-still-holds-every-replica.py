#!/usr/bin/env python3
"""Three machines run two nodes each, with `processes: 2`. The first is drained by its name, as in docs/operations/nodes.md, "Retire a node".

If that exits 0 and says that it can be stopped, the machine must hold no replica, or the message must name its other node.
In the control, the machine's second node is drained, which the first outlives.
"""

import os
import subprocess

from lib.cli import Cli
from lib.scene import CONTROL, PROGRAM, Verdict, cleanups, judge, need, path, within


def scene() -> Verdict:
    desk = Cli()
    with open(os.path.join(desk.dir, "fleet.yaml"), "w") as file:
        file.write("settings: {processes: 2}\ncells:\n  east-1:\n    region: east\n    nodes:\n")
        file.writelines("      rack-%d: {n%d: 127.0.1.%d}\n" % (n, n, n) for n in (1, 2, 3))
    for node in desk.must("fleet", "prepare", "fleet.yaml")["nodes"]:
        folder = os.path.join(desk.dir, node["folder"])
        machine = subprocess.Popen(
            [
                PROGRAM,
                "node",
                "run",
                "--config",
                folder + "/node.yaml",
                "--authority",
                folder + "/authority",
                "--data-dir",
                path(node["name"]),
                "--no-disk-reserve",
                "--memory=512MiB",
                "--min-free-space=64MiB",
            ],
            env=desk.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        cleanups.callback(machine.wait)
        cleanups.callback(machine.terminate)
    up = desk.must("fleet", "up", "fleet.yaml", "--timeout=2m")
    f = Cli()
    f.env.update(CELLSTONE_ADDR="127.0.1.2:7400,127.0.1.3:7400", CELLSTONE_TOKEN=up["token"])
    replicas = lambda: {n["name"]: n["replicas"] for n in f.must("status")["nodes"]}
    need(within(30, lambda: len(replicas()) == 6), "six nodes")
    name, stopped_with_it = ("n1.2", ["n1.2"]) if CONTROL else ("n1", ["n1", "n1.2"])
    drain = f.text("node", "drain", name, "--timeout=90s")
    said = drain.stdout.strip()
    empty = within(5, lambda: not any(replicas()[n] for n in stopped_with_it))
    misled = drain.returncode == 0 and "can be stopped" in said and "n1.2" not in said and not empty
    ranges = f.must("status")["cells"][0]["ranges"]
    return misled, "expected no replica on whatever stops with %s, or a warning; came: exit %d, %r, and n1.2 has a replica of %d of the %d ranges" % (
        name,
        drain.returncode,
        said,
        replicas()["n1.2"],
        ranges,
    )


judge(scene)
