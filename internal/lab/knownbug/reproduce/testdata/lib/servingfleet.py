"""A running local fleet, as the callers of its JSON and Redis interfaces see it."""

import http.client
import json

from lib.devfleet import Fleet, nodes
from lib.protocols import Redis
from lib.scene import Json


class ServingFleet(Fleet):
    def __init__(self, cells: int, *flags: str) -> None:
        super().__init__()
        self.up(cells, more=flags, small=False)
        endpoints = self.must("endpoints")
        self.token, self.addr = endpoints["token"], endpoints["grpc"]
        self.nodes = nodes(self)

    def call(self, method: str, body: Json, addr: str = "", headers: dict[str, str] | None = None) -> tuple[int, http.client.HTTPMessage, Json]:
        """Returns the status, headers and body of a JSON call."""
        conn = http.client.HTTPConnection(addr or self.addr, timeout=70)
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + self.token, **(headers or {})}
        try:
            conn.request("POST", "/cellstone.v1.StoreService/" + method, json.dumps(body), headers)
            reply = conn.getresponse()
            return reply.status, reply.headers, json.loads(reply.read())
        finally:
            conn.close()

    def redis(self, addr: str) -> Redis:
        return Redis(addr, self.token)
