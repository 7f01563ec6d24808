#!/usr/bin/env python3
"""A fleet has two admins' tokens. On the two sides of a cut, each revokes the other. Once the cut heals, one works again.
In the control, a third admin's token stays.
"""

import time

from lib.devfleet import Fleet, name
from lib.scene import CONTROL, Verdict, judge, need, say


def scene() -> Verdict:
    f = Fleet()
    f.up(1, more=["--tls"])
    founder = f.must("token list")["tokens"]
    tokens = {who: f.must("token create --role admin", who)["token"] for who in ("alice", "bob")}
    sides = {"alice": f.addrs[name(1)], "bob": f.addrs[name(2)]}

    def works(who: str) -> bool:
        return f.run("token list --addr", sides[who], token=tokens[who])[0] == 0

    for token in founder:
        if not CONTROL and "admin" in token["roles"]:
            f.must("token revoke", token["name"], "--addr", sides["alice"], token=tokens["alice"])
    f.must("dev cut", name(1))
    for who, other in ("alice", "bob"), ("bob", "alice"):
        need(works(who), f"{who}'s token work on its own side")
        code, _ = f.show("token revoke", other, "--addr", sides[who], token=tokens[who])
        if code == 3:
            return False, "a revocation was refused"
    f.must("dev heal")
    time.sleep(20)
    revived = [who for who in tokens if works(who)]
    say("both tokens were revoked")
    return bool(revived), f"expected no revoked token to work; these do: {revived}"


judge(scene)
