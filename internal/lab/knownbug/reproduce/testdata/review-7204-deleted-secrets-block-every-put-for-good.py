#!/usr/bin/env python3
"""2,000 short-lived secrets are put and deleted. The last two are put on the two sides of a cut.
One secret is left. It must be possible to replace it.

In the control, the same number of calls reuse 30 names.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import started
from lib.scene import CONTROL, Json, NoScene, Verdict, judge, path


def scene() -> Verdict:
    f = started(1, "--memory=512MiB")
    endpoints, protocol = f.must("endpoints"), f.must("version")["protocol"]
    with open(path("value"), "w") as file:
        file.write("hunter2")
    f.must("secret", "put", "db-password", path("value"), "--job", "shop")

    def call(node: Json, method: str, body: Json) -> str:
        """Returns the code of a refusal."""
        return str(f.post(node["addr"], f"/admin/v1/{method}?protocol={protocol}-{protocol}", body)[1].get("code", ""))

    numbers = itertools.count()

    def work(node: Json) -> None:
        while (n := next(numbers)) < 1998:
            name = "build-%d" % (n % 30 if CONTROL else n)
            if refusal := call(node, "put-secret", {"name": name, "value": {"base64": "eA=="}}):
                if refusal != "too_many_secrets":
                    raise NoScene("a put failed: " + refusal)
            else:
                call(node, "delete-secret", {"name": name})

    with ThreadPoolExecutor(9) as pool:
        list(pool.map(work, endpoints["nodes"][:3] * 3))
    time.sleep(3)
    last = {"build-%d" % (n % 30 if CONTROL else n): endpoints["nodes"][n % 2] for n in (1998, 1999)}
    f.must("dev", "cut", endpoints["nodes"][0]["name"])
    for name, node in last.items():
        call(node, "put-secret", {"name": name, "value": {"base64": "eA=="}})
    f.must("dev", "heal")
    time.sleep(10)
    for name, node in last.items():
        call(node, "delete-secret", {"name": name})
    listed = len(f.must("secret", "list")["secrets"])
    results = [f.run("secret", "put", name, path("value"), "--job", "shop") for name in ("db-password", "tls-key")]
    said = ["exited %d %s" % (code, answer.get("error", {}).get("code", "")) for code, answer in results]
    return results[0][0] != 0, "the fleet lists {} secret(s), and replacing one should work. That {}, and adding one {}".format(listed, *said)


judge(scene)
