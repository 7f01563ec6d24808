"""Sells from a shelf of three lamps, over gRPC. See README.md."""

import os
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import grpc

from cellstone.v1 import store_pb2, store_pb2_grpc

SERVICE_CONFIG = Path(__file__).resolve().parents[2] / "deploy/grpc/service-config.json"

# Refused, or of unknown outcome. A request id makes it safe to try again after either.
WORTH_A_RETRY = {
    grpc.StatusCode.ABORTED,
    grpc.StatusCode.UNKNOWN,
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
}

Reply = TypeVar("Reply")


def connect(addrs: str) -> grpc.Channel:
    """Spreads calls over some nodes: one host:port, which may have many addresses, or a list of IP:port."""
    options = [
        ("grpc.service_config", SERVICE_CONFIG.read_text()),
        # A paused node keeps its connection open. Pings find it within 1.5 s.
        ("grpc.keepalive_time_ms", 500),
        ("grpc.keepalive_timeout_ms", 1000),
        ("grpc.http2.ping_timeout_ms", 1000),
        ("grpc.keepalive_permit_without_calls", 1),
        ("grpc.http2.max_pings_without_data", 0),
        # By default gRPC obeys http_proxy, and would send the token to a web proxy.
        ("grpc.enable_http_proxy", 0),
    ]
    return grpc.insecure_channel("ipv4:" + addrs if "," in addrs else addrs, options=options)


def call(method: Callable[..., Reply], request: object, retries: int = 9) -> Reply:
    token = [("authorization", "Bearer " + os.environ["CELLSTONE_TOKEN"])]
    for retry in range(retries):
        try:
            return method(request, metadata=token, timeout=10)
        except grpc.RpcError as error:
            if error.code() not in WORTH_A_RETRY:
                raise
            time.sleep(0.02 * 2**retry)
    return method(request, metadata=token, timeout=10)


def main() -> None:
    with connect(os.environ["CELLSTONE_ADDR"]) as channel:
        store = store_pb2_grpc.StoreServiceStub(channel)
        shelf = "{lamp-%s}stock" % uuid.uuid4()
        call(store.Put, store_pb2.PutRequest(key=shelf, value="3", request_id="delivery-1"))

        for order in ["order-1", "order-1", "order-2"]:
            sale = call(store.Add, store_pb2.AddRequest(key=shelf, by=-2, min=0, request_id=order))
            print(f"{order}: {'sold,' if sale.applied else 'only'} {sale.value} left")

        print("on the shelf:", call(store.Get, store_pb2.GetRequest(key=shelf)).value)


if __name__ == "__main__":
    main()
