"""Sells from a shelf of three lamps, over gRPC. See README.md."""

import os
import time
import uuid

import grpc

from cellstone.v1 import store_pb2, store_pb2_grpc

# Refused, or of unknown outcome. A request id makes it safe to try again after either.
WORTH_A_RETRY = {
    grpc.StatusCode.ABORTED,
    grpc.StatusCode.UNKNOWN,
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
}


def call(method, request, attempts=10):
    token = [("authorization", "Bearer " + os.environ["CELLSTONE_TOKEN"])]
    for left in reversed(range(attempts)):
        try:
            return method(request, metadata=token, timeout=10)
        except grpc.RpcError as error:
            if not left or error.code() not in WORTH_A_RETRY:
                raise
            time.sleep(0.5)


def main():
    # By default gRPC obeys http_proxy, and would send the token to a web proxy.
    with grpc.insecure_channel(os.environ["CELLSTONE_ADDR"], options=[("grpc.enable_http_proxy", 0)]) as channel:
        store = store_pb2_grpc.StoreServiceStub(channel)
        shelf = "{lamp-%s}stock" % uuid.uuid4()
        call(store.Put, store_pb2.PutRequest(key=shelf, value="3", request_id="delivery-1"))

        for order in ["order-1", "order-1", "order-2"]:
            sale = call(store.Add, store_pb2.AddRequest(key=shelf, by=-2, min=0, request_id=order))
            print(f"{order}: {'sold,' if sale.applied else 'only'} {sale.value} left")

        print("on the shelf:", call(store.Get, store_pb2.GetRequest(key=shelf)).value)


if __name__ == "__main__":
    main()
