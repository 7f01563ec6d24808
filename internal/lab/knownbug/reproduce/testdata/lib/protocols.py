"""Small clients of a node's JSON and Redis interfaces."""

import http.client
import json
import socket
from collections.abc import Sequence

from lib.scene import Json, NoScene


class Http:
    """One connection for JSON calls to one node."""

    def __init__(self, addr: str, token: str, timeout: float = 120) -> None:
        self.token, self.link = token, http.client.HTTPConnection(addr, timeout=timeout)

    def call(self, method: str, request: Json, seconds: float = 10) -> tuple[int, Json]:
        """Returns the HTTP status and the answer. The status is 0 if no answer came."""
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"}
        headers["Connect-Timeout-Ms"] = str(int(seconds * 1000))
        try:
            self.link.request("POST", "/cellstone.v1.StoreService/" + method, json.dumps(request), headers)
            reply = self.link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as e:
            self.link.close()
            return 0, {"message": repr(e)}


class Error(str):
    """An error reply of the Redis protocol."""


class Redis:
    def __init__(self, addr: str, token: str) -> None:
        host, port = addr.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=70)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")
        if self.do("AUTH", token) != "OK":
            raise NoScene("AUTH failed")

    @staticmethod
    def encode(command: Sequence[object]) -> bytes:
        words = [w if isinstance(w, bytes) else str(w).encode() for w in command]
        return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)

    def read(self) -> Json:
        line = self.replies.readline()
        if not line:
            raise ConnectionError("the connection was closed")
        kind, text = line[:1], line[1:-2].decode("latin-1")
        if kind == b"+":
            return text
        if kind == b"-":
            return Error(text)
        if kind == b":":
            return int(text)
        if int(text) < 0:
            return None
        if kind == b"$":
            return self.replies.read(int(text) + 2)[:-2]
        return [self.read() for _ in range(int(text))]

    def do(self, *words: object) -> Json:
        return self.pipeline([words])[0]

    def pipeline(self, commands: Sequence[Sequence[object]]) -> list[Json]:
        self.socket.sendall(b"".join(map(self.encode, commands)))
        return [self.read() for _ in commands]

    def close(self) -> None:
        self.replies.close()
        self.socket.close()
