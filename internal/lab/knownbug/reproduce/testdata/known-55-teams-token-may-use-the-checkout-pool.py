#!/usr/bin/env python3
"""A team's token that was made with default settings can run jobs in the checkout pool, where they go before any priority.
In the control, the token is made with `--pool batch`.
"""

from lib.cli import code_of
from lib.jobs import JobFleet
from lib.scene import CONTROL, NoScene, Verdict, judge


def scene() -> Verdict:
    f = JobFleet(batch=1, tls=True)
    token = f.new_token("search", "jobs:search", *(["--pool=batch"] if CONTROL else []))
    code, answer = f.show("job run --name index --pool checkout -- true", token=token)
    if code != 0 and code_of(answer) != "forbidden":
        raise NoScene("the job was refused for another reason")
    return code == 0, f"expected a team's job in the checkout pool to be forbidden; the command exited {code}"


judge(scene)
