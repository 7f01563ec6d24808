#!/usr/bin/env python3
"""The token `deployer` runs a service that has a secret. The admin revokes that token, makes a new one of that name, and replaces the secret.

A secret is for jobs of an admin, or of "the token of that name". But the revoked token's code gets the new value as soon as its task starts
again, which it can bring about by exiting. The same holds for a revoked admin. The control gives the new token another name.
"""

import os

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until, within


def scene() -> Verdict:
    f = JobFleet(1, tls=True)
    log, go = f.log("seen"), os.path.join(f.shared, "go")
    tokens = {"deployer": f.new_token("deployer", "jobs"), **({} if CONTROL else {"alice": f.new_token("alice", "admin")})}
    grants = ["--job", "by-deployer", "--job", "by-alice", "--submitter"]
    f.must("secret", "put", "password", f.file_of("old"), *grants, "deployer")
    for name, token in tokens.items():
        f.submit(
            token=token,
            name="by-" + name,
            kind="service",
            secrets=[{"name": "password", "env": "PASSWORD"}],
            command=f'echo "$CELLSTONE_JOB $PASSWORD" >> {log}; until [ -e {go} ]; do sleep 0.2; done',
        )
    until(60, "the first tasks", lambda: len(f.lines("seen")) == len(tokens))
    for name in tokens:
        f.show("token", "revoke", name)
    successor = "deployer-2" if CONTROL else "deployer"
    f.new_token(successor, "jobs")
    f.must("secret", "put", "password", f.file_of("new"), *grants, successor)
    open(go, "w").close()
    got = lambda: sorted({line for line in f.lines("seen") if line.endswith(" new")})
    within(20, lambda: len(got()) == len(tokens))
    say(f"expected: no task of a revoked token gets the new value; came: {got()}")
    return bool(got()), "the code of revoked tokens got the new value" if got() else "the new value was withheld"


judge(scene)
