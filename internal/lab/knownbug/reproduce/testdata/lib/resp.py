"""As much of a Redis client as the scenes need."""

import socket
import time
from collections.abc import Sequence
from typing import TypeAlias

from lib.devfleet import Fleet, nodes
from lib.scene import NoScene

Command: TypeAlias = Sequence[str | bytes | int]


class Redis:
    def __init__(self, f: Fleet, node: str) -> None:
        host, port = nodes(f)[node]["addr"].split(":")
        self.stream = socket.create_connection((host, int(port))).makefile("rwb")
        self.call("AUTH", f.admin_token())

    def many(self, pipeline: Sequence[Command]) -> list[str]:
        """Sends commands whose replies are not arrays. It returns the first line of each reply, such as +OK, :1 or $-1."""
        for command in pipeline:
            words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
            self.stream.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))
        self.stream.flush()
        replies = []
        for _ in pipeline:
            line = self.stream.readline()
            if not line:
                raise ConnectionError("the node closed the connection")
            if line.startswith(b"$") and (size := int(line[1:])) >= 0:
                self.stream.read(size + 2)
            replies.append(line.decode().strip())
        return replies

    def call(self, *command: str | bytes | int) -> str:
        return self.many([command])[0]

    def errors(self, pipeline: Sequence[Command]) -> list[str]:
        return [reply for reply in self.many(pipeline) if reply.startswith("-")]

    def store(self, pairs: Sequence[tuple[str, bytes]]) -> None:
        """Sets some keys, and repeats those that are refused for load."""
        for _ in range(50):
            pairs = [pair for pair, reply in zip(pairs, self.many([("SET", *pair) for pair in pairs])) if reply != "+OK"]
            if not pairs:
                return
            time.sleep(0.2)
        raise NoScene("the cell does not take the keys")
