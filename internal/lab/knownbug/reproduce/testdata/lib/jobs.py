"""A local fleet that runs jobs."""

import json
import os
import tempfile

from lib.devfleet import Fleet
from lib.scene import Json, until


class JobFleet(Fleet):
    def __init__(self, cells: int = 1, *node_flags: str, batch: int = 2, tls: bool = False) -> None:
        super().__init__()
        self.shared = os.path.join(self.dir, "shared")  # Tasks may write here, whatever their users.
        os.mkdir(self.shared)
        os.chmod(self.shared, 0o777)
        self.up(cells, *node_flags, batch=batch, more=["--tls"] if tls else [])

    def new_token(self, name: str, role: str, *flags: str) -> str:
        return str(self.must("token create", name, "--role", role, *flags)["token"])

    def file_of(self, text: str, suffix: str = "") -> str:
        with tempfile.NamedTemporaryFile("w", suffix=suffix, dir=self.dir, delete=False) as file:
            file.write(text)
        return file.name

    def file(self, **spec: Json) -> str:
        """Writes a job's file, and returns its path."""
        return self.file_of(json.dumps({"command": ["sleep", "3600"], **spec}), ".json")

    def submit(self, token: str = "", **spec: Json) -> Json:
        return self.must("job run", self.file(**spec), token=token)

    def status(self, job: str) -> Json:
        return self.run("job status", job)[1]

    def running(self, job: str) -> list[Json]:
        return [task for task in self.status(job).get("tasks") or [] if task["state"] == "running"]

    def await_running(self, job: str, count: int) -> None:
        until(60, f"{count} running tasks of {job}", lambda: len(self.running(job)) >= count)

    def log(self, name: str) -> str:
        """Makes a file to which tasks of any user can append, and returns its path."""
        log = os.path.join(self.shared, name)
        open(log, "a").close()
        os.chmod(log, 0o666)
        return log

    def lines(self, name: str) -> list[str]:
        """Returns what tasks have appended to a log."""
        with open(self.log(name)) as log:
            return log.read().splitlines()
