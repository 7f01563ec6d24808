"""A local fleet on some cores, and the program `shoppers` on the others."""

import json
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from lib.devfleet import Fleet
from lib.scene import Json, cleanups, say, until

CORES = sorted(os.sched_getaffinity(0))


def on(cores: Iterable[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


class LoadedFleet(Fleet):
    def __init__(self, node_cores: int = (len(CORES) + 1) // 2) -> None:
        super().__init__()
        self.node_cores, self.load_cores = CORES[:node_cores] or CORES, CORES[node_cores:] or CORES

    def spawn(self, *args: object, token: str = "", prefix: Sequence[str] = ()) -> subprocess.Popen[str]:
        starts_nodes = str(args[0]).startswith(("dev up", "dev restart"))
        return super().spawn(*args, token=token, prefix=[*on(self.node_cores if starts_nodes else self.load_cores), *prefix])

    def busiest(self) -> str:
        """Names the node that leads the most ranges of the default table."""
        leaders = Counter[str](r["leader"] for r in self.must("ranges")["ranges"] if r["table"] == "default" and r.get("leader"))
        return leaders.most_common(1)[0][0]


@dataclass
class Stretch:
    served_per_s: int
    failed: int
    stall_ms: int
    late_ms: int
    errors: dict[str, int]


class Shoppers:
    def __init__(self, f: LoadedFleet, nodes: Iterable[str], deadline: str = "1s") -> None:
        command = [*on(f.load_cores), "shoppers", "-addrs", ",".join(f.addrs[node] for node in nodes), "-token", f.token, "-deadline", deadline]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cleanups.callback(self.process.kill)
        self.ticks: list[Json] = []
        threading.Thread(target=self.read, daemon=True).start()
        until(30, "the load to start", lambda: self.ticks)

    def read(self) -> None:
        for line in self.process.stdout or []:
            self.ticks.append(json.loads(line))

    def tell(self, verb: str, number: int) -> None:
        print(verb, number, file=self.process.stdin, flush=True)

    def since(self, start: float) -> Stretch:
        """It raises an error if the load has reported nothing."""
        ticks = [tick for tick in self.ticks if tick["end"] > start]
        errors = sum((Counter[str](tick["errors"]) for tick in ticks), Counter[str]())
        served = round(sum(tick["ok"] for tick in ticks) / (ticks[-1]["end"] - start))
        return Stretch(served, errors.total(), max(tick["stall_ms"] for tick in ticks), max(tick["late_ms"] for tick in ticks), dict(errors))

    def watch(self, seconds: float, label: str) -> Stretch:
        start = time.time()
        time.sleep(seconds)
        say(label, stretch := self.since(start))
        return stretch


def connections_opened() -> int:
    """Counts the TCP connections that have been accepted in this network namespace."""
    with open("/proc/net/snmp") as file:
        names, values = [row.split() for row in file if row.startswith("Tcp:")]
    return int(values[names.index("PassiveOpens")])
