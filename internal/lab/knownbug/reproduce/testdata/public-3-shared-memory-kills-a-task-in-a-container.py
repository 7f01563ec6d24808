#!/usr/bin/env python3
"""On a root node in a container, a task whose workers share their parent's memory is killed at a quarter of its limit.

The batch node gets Docker's default capabilities. In the control it also gets CAP_SYS_PTRACE.
"""

from lib.cli import insist
from lib.handfleet import HandFleet
from lib.scene import CONTROL, NoScene, Verdict, judge

# It fills 40 MiB, and forks eight workers that only sleep.
TASK = 'my $kept = "x"; $kept x= 40 << 20; for (1..8) { fork or do { sleep 3; exit } } 1 while wait > 0'
DOCKERS_CAPABILITIES = (
    "-all,+chown,+dac_override,+fowner,+fsetid,+kill,+setgid,+setuid,+setpcap,+net_bind_service,+net_raw,+sys_chroot,+mknod,+audit_write,+setfcap"
)


def scene() -> Verdict:
    f = HandFleet()
    f.lone_cell()
    f.prefix = ["setpriv", "--bounding-set=" + DOCKERS_CAPABILITIES + (",+sys_ptrace" if CONTROL else "")]
    f.start(f.define("b1", domain="rack-1", listen="127.10.1.2:7400", pool="batch", no_cgroups=True, **f.place))
    insist(f, "node", "wait", "b1")
    f.must("job", "run", "--name", "workers", "--memory", "200MiB", "--retries", "1", "--", "perl", "-e", TASK)
    f.run("job", "wait", "workers", "--timeout", "60s")
    status = f.must("job", "status", "workers")
    if status["state"] == "succeeded":
        return False, "a task that uses about 50 MiB ran to its end under a limit of 200 MiB"
    if "out of memory" not in status.get("reason", ""):
        raise NoScene(f"the job is {status['state']}: {status.get('reason')}")
    return True, f"a task that uses about 50 MiB was killed: {status['reason']}"


judge(scene)
