# A busy long link that suddenly narrows can cost a home its lease

- Bug: review-2501
- Status: open
- What happened: A link with a round trip of 0.9 to 1.2 s carried 1.5 to 2 MB/s each way, and then narrowed to 2 Mbit/s. A home that was also cut off from the directory refused writes with `no_lease`.
- Test: `TestStoryAHomeKeepsItsLeaseWhileABusyLongLinkBecomesNarrow` in `internal/lab/sim` is marked as expected to fail, and runs with `CELLSTONE_SOAK`
- Found by a random generator: no

## How it showed

An independent review of [2061](2061-a-busy-stream-lags-on-a-long-link.md) wrote the story. It passes if the path's delay is never estimated, so that fix brought the bug. Nothing is lost.
These are the waits of a renewal in the link's queues, a second after the link narrowed. A lease lasts 8 s.

| Round trip | Writes, each way | With the estimate | Without it |
| --- | --- | --- | --- |
| 0.3 s | 2 MB/s | 1.4 s | 1.4 s |
| 0.9 s | 0.5 MB/s | 1.7 s | 1.5 s, but the stream is 7 s behind and falling further |
| 0.9 s | 1 MB/s | 5.1 s | 0.2 s, and 11 s behind |
| 0.9 s | 2 MB/s | 7.4 s, and the lease lapses in some runs; 12 s while the stream is catching up | 0.3 s, and 12 s behind |
| 1.2 s | 1.5 MB/s | 12 s, and the lease lapses | 0.6 s, and 12 s behind |

## The cause

A stream that keeps up has a round trip of writes in flight, and it learns of the narrowing only a round trip later. All of that goes into the link's queue, where the standby's renewals wait behind it.
The queue then shrinks by a second in each second, so the outage should last a few seconds (derived). A shorter link that carries proportionally more should do the same, but that was not run.

## An attempt that failed

A pull for a range that is behind never expires. We let those expire too while the link was long and showed no queue. The lease still lapsed, and in the steady case the queue was exactly as long: the pulls that fill it are not late.

A limit on the window would bound the queue, but it would also bound the stream's rate, which is 2061 again. That bug was worse. A standby fell behind without limit on a healthy link, so a failover would have lost that much.
This one needs two faults at once, because a home that can reach the directory by another route has its lease renewed there.

**Left to try.** A stream could limit its window only while its standby is the home's only source of leases.
