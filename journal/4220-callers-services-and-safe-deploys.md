# Callers in other languages, DNS, and safe deploys

## A caller's node dies

The HAProxy example in the manual took about 14 s to find a paused node, by its timeouts, and then left that node's connections open for an hour.
The shipped configuration checks every 300 ms, and closes them. In one run with the real HAProxy, on a busy machine, the longest waits were these.

| Caller | Kill | Pause |
| --- | --- | --- |
| Redis, JSON and gRPC, through HAProxy | 89 ms | 1.18 s |
| Python's gRPC, with the service configuration | 40 ms | 1.26 s |

A short deadline in the service configuration would also find a pause. It was not taken, because it would cut off writes that wait for a standby, and would add retries to an overload.
Keepalive pings do neither. The configuration repeats only reads, since gRPC cannot tell whether a write has a request id.

## The count of a service

Running an unchanged file cut a service that had been scaled to 14 back to 3. A scaling now records the count that it replaced, and a file with that count leaves the scaling alone.
That holds for a scaling to zero too, so an operator who halted a release that way must scale up after the corrected file. The two tests of [1525](bugs/1525-an-update-started-the-old-version-again.md) now do so, and assert the same.

## Rollback

| Roll back after | Why it was or was not taken |
| --- | --- |
| A deadline | A dead cell or a full pool would roll back a good release. |
| Three failures in a row, by the count that sets the back-off | That count starts again after a run of a minute. A task that never passes its health check is stopped after just that long, so it would never reach three. |
| **Three runs of the new version in a row that failed before they had settled** | Taken. The count is in the task's record, so it outlives a leader. |

A release that fits on no node therefore only holds the update up. The service returns to the last version that all its tasks ran, and never rolls back from that one.

## DNS

It is off unless a node has `--dns-listen`, because DNS has no tokens and every other port does. A lookup asks every cell, and takes 2 s while one is dead, which is longer than HAProxy waits.
So a question waits 300 ms for news, and then gets the last answer. At first that could be 30 s old, and the outside check saw one of 6 s. Now it must be under 3 s old, unless lookups fail. New names are limited to 50 a second, so that a flood of them cannot reach the schedulers.
