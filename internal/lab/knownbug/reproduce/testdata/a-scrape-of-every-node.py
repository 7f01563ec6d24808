#!/usr/bin/env python3
"""Five cells of five nodes, with TLS, serve a light load whose calls have 2 s. Each node's /metrics is read, one node after another,
which does no harm and opens every connection that is needed. Then all are read once more, at the same time, up to three times.
No call should fail. The control reads /metrics/node in their place.
"""

import contextlib
import threading

from lib.devfleet import DIRECT, nodes
from lib.load import CORES, LoadedFleet, Shoppers, connections_opened
from lib.scene import CONTROL, Verdict, judge, say, until


def scene() -> Verdict:
    f = LoadedFleet(min(3, len(CORES) - 1))  # The storm needs nodes that are short of cores.
    f.up(5, "--memory=256MiB", nodes=5, small=False, more=["--tls"])
    names = [name for name, node in nodes(f).items() if node["cell"] != "directory"]

    def scrape(node: str, route: str) -> None:
        with contextlib.suppress(OSError):
            DIRECT.open(f.request(f.addrs[node], route), timeout=10).read()

    load = Shoppers(f, names, deadline="2s")
    load.tell("rate", 1500)
    for node in names:
        scrape(node, "/metrics")
    for _ in range(3):
        until(40, "a calm fleet", lambda: not load.watch(3, "before:").failed)
        opened = connections_opened()
        for node in names:
            threading.Thread(target=scrape, args=(node, "/metrics/node" if CONTROL else "/metrics"), daemon=True).start()
        after = load.watch(9, "scraped:")
        opened = connections_opened() - opened
        say(opened, "connections were opened for", len(names), "scrapes")
        if broken := after.failed > 100 and opened > 100 * len(names):
            break
    return broken, f"expected no failed call and few new connections; {after.failed} calls failed, and {opened} connections were opened"


judge(scene)
