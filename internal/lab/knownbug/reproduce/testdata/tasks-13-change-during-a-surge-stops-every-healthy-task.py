#!/usr/bin/env python3
"""Three services of two tasks are updated with `surge: 2`. Their tasks take 6 s to become healthy. While the extra tasks stand in for the
stopped ones, one service is scaled up, one is rolled back, and one gets its next version.

Extra tasks "stand in for those that are stopped", and "no healthy task is stopped while that many are down". But each of those commands stops the
extra tasks at once, so the service has no healthy task at all. The control gives the same commands once the update has ended.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until

SERVER = (
    "import socket, os, time; time.sleep(6); s = socket.create_server(('', int(os.environ['CELLSTONE_PORT_HTTP'])), backlog=4096); time.sleep(3600)"
)


def scene() -> Verdict:
    f = JobFleet(1)
    addr = f.must("endpoints")["grpc"]

    def play(name: str) -> bool:
        def run(version: str) -> None:
            f.submit(
                name=name,
                kind="service",
                count=2,
                update={"surge": 2},
                ports=["http"],
                health={"port": "http"},
                grace="1s",
                env={"VERSION": version},
                command=["/usr/bin/python3", "-c", SERVER],
            )

        def healthy() -> list[int] | None:
            status, answer = f.post(addr, "/admin/v1/lookup", {"name": name})
            return [e["task"] for e in answer["endpoints"]] if status == 200 else None

        run("1")
        f.must("job", "wait", name, "--timeout=60s")
        run("2")
        until(60, "the extra tasks to stand in", lambda: healthy() == [2, 3], 0.1)
        if CONTROL:
            f.must("job", "wait", name, "--timeout=60s")
        {"scaled": lambda: f.must("job", "scale", name, "4"), "rolled-back": lambda: f.must("job", "rollback", name), "updated": lambda: run("3")}[
            name
        ]()
        empty, end = [], time.time() + 20
        while time.time() < end:
            empty += [time.time()] * (healthy() == [])
            time.sleep(0.1)
        say("{}: expected a healthy task at all times; came: {}".format(name, "none for %.1f s" % (empty[-1] - empty[0]) if empty else "that"))
        return bool(empty)

    with ThreadPoolExecutor() as pool:
        outages = sum(pool.map(play, ["scaled", "rolled-back", "updated"]))
    return outages > 0, "%d of 3 services had no healthy task" % outages


judge(scene)
