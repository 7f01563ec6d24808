#!/usr/bin/env python3
"""A scan through JSON or gRPC must list only keys that exist, however many have just expired."""
import json
import time
import urllib.request

from fleet import Redis, admin_token, run, start_cell


def main():
    nodes = start_cell()
    token = admin_token()
    client = Redis(nodes[0], token)
    client.send(*[("SET", f"{{mug}}hold/{i:04}", "1", "PX", "1000") for i in range(9000)], ("SET", "{mug}hold/last", "1"))
    for _ in range(9001):
        client.receive()
    for _ in range(150):  # The sweep soon removes the expired rows, so ask often.
        request = urllib.request.Request(
            f"http://{nodes[0]['addr']}/cellstone.v1.StoreService/Scan", b'{"prefix":"{mug}hold/","limit":1}',
            {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        page = json.load(urllib.request.urlopen(request))
        if not all(item["found"] for item in page["items"]):
            print("The scan answered", json.dumps(page))
            return True
        time.sleep(0.02)
    return False


run(main)
