"""As much of a Redis client as a load needs."""

import socket
from collections.abc import Sequence
from typing import TypeAlias

from lib.devfleet import Fleet, nodes

Command: TypeAlias = Sequence[str | bytes]


class Redis:
    def __init__(self, f: Fleet, node: str) -> None:
        host, port = nodes(f)[node]["addr"].split(":")
        self.stream = socket.create_connection((host, int(port))).makefile("rwb")
        self.errors([("AUTH", f.admin_token())])

    def errors(self, pipeline: Sequence[Command]) -> list[str]:
        """Sends commands whose replies are not arrays, and returns the replies that are errors."""
        for command in pipeline:
            words = [word.encode() if isinstance(word, str) else word for word in command]
            self.stream.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))
        self.stream.flush()
        errors = []
        for _ in pipeline:
            line = self.stream.readline()
            if not line:
                raise ConnectionError("the node closed the connection")
            if line.startswith(b"-"):
                errors.append(line.decode().strip())
            elif line.startswith(b"$") and (size := int(line[1:])) >= 0:
                self.stream.read(size + 2)
        return errors
