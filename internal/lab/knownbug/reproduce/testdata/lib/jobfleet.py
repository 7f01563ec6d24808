"""A local fleet that runs jobs."""

import json
import os
import tempfile
from collections.abc import Callable

from lib.devfleet import Fleet
from lib.scene import Json, NoScene, until


class JobFleet(Fleet):
    def __init__(self) -> None:
        super().__init__()
        self.shared = os.path.join(self.dir, "for-tasks")  # Tasks may write here, whatever their users.
        os.mkdir(self.shared)
        os.chmod(self.shared, 0o777)

    def file(self, **spec: Json) -> str:
        """Writes a job's file, and returns its path."""
        spec.setdefault("command", ["sleep", "3600"])
        descriptor, path = tempfile.mkstemp(suffix=".json", dir=self.dir)
        with os.fdopen(descriptor, "w") as out:
            json.dump(spec, out)
        return path

    def submit(self, **spec: Json) -> Json:
        return self.must("job", "run", self.file(**spec))

    def tasks(self, name: str) -> list[Json]:
        return self.run("job", "status", name)[1].get("tasks") or []

    def running(self, name: str) -> list[Json]:
        return [t for t in self.tasks(name) if t["state"] == "running"]

    def await_running(self, name: str, count: int = 1) -> list[Json]:
        until(60, f"{count} running tasks of {name}", lambda: len(self.running(name)) >= count)
        return self.running(name)

    def find_name(self, prefix: str, wanted: Callable[[Json], bool]) -> Json:
        """Returns the acceptance of an empty service whose home and standby are as wanted. It is stopped, so its name is free."""
        for i in range(200):
            accepted = self.submit(name=f"{prefix}{i}", kind="service", count=0)
            if wanted(accepted):
                self.must("job", "stop", accepted["name"])
                return accepted
        raise NoScene("no name has the home that the scene needs")

    def marks(self, prefix: str) -> list[float]:
        """Returns the times at which tasks last touched the shared files whose names have a prefix."""
        return sorted(e.stat().st_mtime for e in os.scandir(self.shared) if e.name.startswith(prefix))


def region(cell: str) -> str:
    return cell.rsplit("-", 1)[0]
