"""A fleet of `cellstone dev up`."""

import base64
import json
import os
import re
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterable, Sequence

from lib.cli import Cli
from lib.scene import Json, cleanups, path

SMALL_NODES = ("--memory=256MiB", "--min-free-space=64MiB")

# For scenes in which spans move and cells fail over.
BRISK_NODES = ("--memory=512MiB", "--steady-after=3s")

# A local fleet has an authority of its own, and is never behind a proxy.
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))


class Fleet(Cli):
    def __init__(self, tries: int = 1) -> None:
        super().__init__(tries)
        self.home = self.env["CELLSTONE_DIR"] = os.path.join(self.dir, "f")
        self.scheme, self.token = "http", ""
        self.addrs: dict[str, str] = {}
        self.disks: list[str] = []
        cleanups.callback(self.run, "dev", "down")  # This removes its cgroups. All else ends with the script's namespaces.

    def up(
        self, cells: int, *node_flags: str, nodes: int = 3, batch: int = 0, more: Sequence[str] = (), small: bool = True, reserve: bool = False
    ) -> None:
        flags = ["--node-flag=" + flag for flag in (*(() if reserve else ("--no-disk-reserve",)), *(SMALL_NODES if small else ()), *node_flags)]
        self.must("dev up --detach --netem=false", f"--cells={cells}", f"--nodes={nodes}", f"--batch={batch}", *more, *flags)
        endpoints = self.must("endpoints")
        self.scheme, self.token = "https" if "--tls" in more else "http", endpoints["token"]
        self.addrs = {node["name"]: node["addr"] for node in endpoints["nodes"]}

    def destroy(self) -> None:
        self.must("dev down --destroy")

    def folder(self, node: str) -> str:
        return os.path.join(self.home, "data", node)

    def small_disks(self, cell: str, mib: int) -> None:
        """Gives each of a cell's three nodes a tmpfs. Call it before up."""
        for n in (1, 2, 3):
            os.makedirs(disk := self.folder(f"{cell}-n{n}"))
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", disk], check=True)
            self.disks.append(disk)

    def used_mib(self) -> list[int]:
        return [shutil.disk_usage(disk).used >> 20 for disk in self.disks]

    def spans(self, table: str = "default") -> Json:
        return self.must("spans", "--table", table)["spans"]

    def admin_token(self) -> str:
        return str(self.must("endpoints")["token"])

    def elections(self) -> int:
        found = re.search(r"So far: (\d+) election", self.text("status").stdout)
        return int(found[1]) if found else 0

    def scan(self, table: str) -> list[str]:
        found: list[str] = []
        after: list[str] = []
        while True:
            page = self.must("scan --all --table", table, "", *after)
            found += [item["key"] for item in page.get("items") or []]
            if not page.get("more"):
                return found
            after = ["--after", page["cursor"]]

    def load(self, table: str, rows: Iterable[tuple[str, str]]) -> None:
        with open(path("rows.jsonl"), "w") as file:
            file.writelines(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows)
        self.must("import", path("rows.jsonl"), "--table", table)

    def request(self, addr: str, route: str, body: bytes | None = None, token: str = "") -> urllib.request.Request:
        headers = {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json"}
        return urllib.request.Request(f"{self.scheme}://{addr}{route}", body, headers)

    def post(self, addr: str, route: str, body: Json, token: str = "") -> tuple[int, Json]:
        """Calls an administrative method of one node, by default as the admin."""
        return send(self.request(addr, route, json.dumps(body).encode(), token), 30)

    def call(self, addr: str, method: str, body: Json, seconds: float = 10) -> tuple[int, Json]:
        """Calls a method of the JSON API at one node."""
        request = self.request(addr, "/cellstone.v1." + method, json.dumps(body).encode())
        request.add_header("Connect-Timeout-Ms", str(int(seconds * 1000)))
        return send(request, seconds + 2)

    def metrics(self, node: str) -> dict[str, float]:
        lines = DIRECT.open(self.request(self.addrs[node], "/metrics"), timeout=10).read().decode().splitlines()
        return {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if line and line[0] != "#"}


def send(request: urllib.request.Request, seconds: float) -> tuple[int, Json]:
    """Returns the HTTP status, which is 0 if no answer came, and the JSON. Only a failure has a `code`."""
    try:
        with DIRECT.open(request, timeout=seconds) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as refusal:
        text = refusal.read().decode(errors="replace")
        answer = json.loads(text) if text.startswith("{") else {"message": text}
        return refusal.code, {**answer, "code": refusal.headers.get("Cellstone-Code") or answer.get("code") or str(refusal.code)}
    except OSError as failure:
        return 0, {"code": "no_answer", "message": str(failure)}


def started(cells: int, *node_flags: str, batch: int = 0) -> Fleet:
    f = Fleet()
    f.up(cells, *node_flags, batch=batch)
    return f


def lone_cell(f: Fleet, count: int, *node_flags: str) -> None:
    """Starts one cell in three racks, whose nodes treat their disks as they do in production."""
    f.up(1, "--no-cgroups", *node_flags, nodes=count, more=["--domains=3"], small=False, reserve=True)


def name(number: int) -> str:
    """Names a node of the first cell."""
    return f"east-1-n{number}"


def nodes(f: Fleet) -> dict[str, Json]:
    return {n["name"]: n for n in f.must("dev", "list")["nodes"]}


def b64(data: bytes) -> str:
    return base64.b64encode(data).decode()
