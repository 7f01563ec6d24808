#!/usr/bin/env python3
"""A scheduled job prints why it fails. Once its next run has begun, `job logs` must still show that.

docs/jobs/tasks.md says that the output includes ended runs, and is kept for 3 days. In the control, it is read before the next run.
"""

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, need, within


def scene() -> Verdict:
    f = JobFleet(1, "--memory=512MiB", batch=1)
    f.must(
        "job",
        "run",
        "--name=backups",
        "--retries=0",
        "--schedule=* * * * *",
        "--",
        "sh",
        "-c",
        'echo "no space for the backup of $CELLSTONE_SCHEDULED" >&2; exit 1',
    )

    def failed(count: int) -> list[str]:
        runs = [r["scheduled"] for r in f.must("job", "history", "backups").get("runs") or [] if r["state"] == "failed"]
        return runs if len(runs) >= count else []

    first = need(within(160, lambda: failed(1 if CONTROL else 2)), "the failed runs")[0]
    lines = [line["text"].strip() for line in f.must("job", "logs", "backups")["lines"]]
    return not any(first in line for line in lines), f"expected a line of the failed run of {first}; came: {lines}"


judge(scene)
