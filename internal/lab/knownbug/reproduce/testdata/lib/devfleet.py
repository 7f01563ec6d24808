"""A fleet of `cellstone dev up`."""

import os
from collections.abc import Sequence

from lib.cli import Cli
from lib.scene import Json, cleanups

SMALL_NODES = ("--memory=256MiB", "--min-free-space=64MiB")


class Fleet(Cli):
    def __init__(self) -> None:
        super().__init__()
        self.env["CELLSTONE_DIR"] = os.path.join(self.dir, "f")
        cleanups.callback(self.run, "dev", "down")  # This removes its cgroups. All else ends with the script's namespaces.

    def up(self, cells: int, *node_flags: str, nodes: int = 3, batch: int = 0, more: Sequence[str] = (), small: bool = True) -> None:
        flags = ["--node-flag=" + flag for flag in ("--no-disk-reserve", "--ranges-per-node=2", *(SMALL_NODES if small else ()), *node_flags)]
        self.must("dev", "up", "--detach", f"--cells={cells}", f"--nodes={nodes}", f"--batch={batch}", "--netem=false", *more, *flags)

    def spans(self, table: str = "default") -> Json:
        return self.must("spans", "--table", table)["spans"]

    def admin_token(self) -> str:
        return str(self.must("endpoints")["token"])


def nodes(f: Fleet) -> dict[str, Json]:
    return {n["name"]: n for n in f.must("dev", "list")["nodes"]}
