"""A fleet with TLS that is set up by hand, as docs/deploy.md says. Every machine is an address in 127/8."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Sequence

from lib.cli import BARE_ENVIRONMENT, Cli, problems
from lib.scene import PROGRAM, Json, cleanups, until

REGIONS = ["east", "west", "north"]


class HandFleet(Cli):
    def __init__(self) -> None:
        super().__init__()
        self.authority = os.path.join(self.dir, "cellstone-authority")
        self.common: dict[str, Json] = {"memory": "256MiB", "min-free-space": "64MiB", "no-disk-reserve": True}
        self.prefix: list[str] = []  # A command that starts each node.
        self.settings: dict[str, dict[str, Json]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        cleanups.callback(lambda: self.kill(*self.processes))

    def init(self) -> None:
        made = self.must("init")
        self.env["CELLSTONE_TOKEN"] = made["token"]
        self.join_token: str = made["join_token"]

    def define(self, name: str, signer: bool = False, **settings: Json) -> str:
        s = {**self.common, "name": name, "data-dir": os.path.join(self.dir, name)}
        s.update({"authority": self.authority} if signer else {"join-token": self.join_token})
        s.update({k.replace("_", "-"): v for k, v in settings.items()})
        self.settings[name] = s
        return name

    def start(self, *names: str) -> None:
        for name in names:
            path = os.path.join(self.dir, name + ".yaml")
            with open(path, "w") as file:
                json.dump(self.settings[name], file)
            command = [*self.prefix, PROGRAM, "node", "run", "--config", path]
            with open(os.path.join(self.dir, name + ".log"), "a") as log:
                self.processes[name] = subprocess.Popen(command, env=BARE_ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def stop(self, *names: str, how: int = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes[name].wait()

    def kill(self, *names: str) -> None:
        self.stop(*names, how=signal.SIGKILL)

    def empty(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.settings[name]["data-dir"], ignore_errors=True)

    def exit_code(self, name: str) -> int | None:
        return self.processes[name].poll()

    def log(self, name: str, lines: int = 2) -> str:
        with open(os.path.join(self.dir, name + ".log")) as file:
            return "".join(file.readlines()[-lines:]).rstrip()

    def fleet(self, regions: Sequence[str] = ("east", "west"), directory: int = 3, batch: int = 0, net: int = 20, **signers: Json) -> None:
        """Founds a directory (d1, ...), and in each region a cell of three storage nodes (east-1-n1, ...) and batch nodes (east-1-b1)."""
        self.init()
        self.net = net
        self.directory = [f"127.{net + i % 3}.9.{1 + i // 3}:7400" for i in range(directory)]
        signers.update(cell="directory", silence="1s", join=self.directory)
        for i, addr in enumerate(self.directory):
            self.start(self.define(f"d{i + 1}", signer=True, region=REGIONS[i % 3], domain=REGIONS[i % 3], listen=addr, **signers))
        firsts = [self.start_cell(region + "-1", region, net + REGIONS.index(region), batch) for region in regions]
        self.must("cell", "init", "--addr", self.directory[0], "--nodes", str(directory), "--timeout", "120s")
        for addr in firsts:
            self.must("cell", "init", "--addr", addr, "--nodes", str(3 + batch), "--timeout", "90s")
        self.env["CELLSTONE_ADDR"] = ",".join(firsts)
        self.must("table", "create", "default")
        self.healthy()

    def start_cell(self, cell: str, region: str, net: int, batch: int = 0) -> str:
        join = [f"127.{net}.{i}.1:7400" for i in (1, 2, 3)]
        place: dict[str, Json] = {"cell": cell, "region": region, "join": join, "directory": self.directory}
        for i, addr in enumerate(join, 1):
            self.start(self.define(f"{cell}-n{i}", domain=f"rack-{i}", listen=addr, **place))
        for i in range(1, batch + 1):
            self.start(self.define(f"{cell}-b{i}", domain="rack-1", listen=f"127.{net}.1.{1 + i}:7400", pool="batch", **place))
        return join[0]

    def healthy(self, seconds: float = 120) -> None:
        def clear() -> bool:
            status = self.run("status")[1]
            return bool(status.get("settled")) and all(p["code"] == "directory_fragile" for p in status.get("problems") or [])

        until(seconds, "a healthy fleet", clear, 0.5)

    def problems(self) -> list[Json]:
        """Returns the verdict of status, and then its problems."""
        status = self.run("status")[1]
        return [status.get("verdict") or status, *problems(self)]
