"""Writes through the Python example's channel until it is killed, and prints a line after each answer."""

import itertools
import os

import sell
from cellstone.v1 import store_pb2, store_pb2_grpc

store = store_pb2_grpc.StoreServiceStub(sell.connect(os.environ["CELLSTONE_ADDR"]))
for n in itertools.count(1):
    reply = sell.call(store.Add, store_pb2.AddRequest(key=f"python-{os.getpid()}", by=1, request_id=str(n)))
    assert int(reply.value) == n, reply
    print(n, flush=True)
