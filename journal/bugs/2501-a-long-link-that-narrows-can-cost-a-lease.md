# A busy long link that suddenly narrows can cost a home its lease

- Bug: review-2501
- Status: partly fixed
- What happened: A link with a round trip of 0.9 to 1.2 s carried 1.5 to 2 MB/s each way, and then narrowed to 2 Mbit/s. A home that was also cut off from the directory refused writes with `no_lease`.
- Test: `TestStoryAHomeKeepsItsLeaseWhileABusyLongLinkBecomesNarrow` in `internal/lab/sim`. `TestStoryAHomeKeepsItsLeaseWhileItsOnlyRouteBecomesNarrow` is marked as expected to fail, and runs with `CELLSTONE_SOAK`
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

## A second attempt that failed

We limited the streams' windows only while the standby was the home's only source of leases. The trial was the best case for that idea, because the story itself set the limit, at the instant at which it cut the directory off.
Each row is one run of the story's seed, with a round trip of 1.2 s and writes of 2 MB/s each way.

| The directory is cut off | Limit on the window | The lease | Lag when the link narrows |
| --- | --- | --- | --- |
| As the link narrows | 500 KB | Lapses | 3.8 s |
| As the link narrows | 32 KiB | Lapses at the same moment | 3.8 s |
| 20 s earlier | None | Lapses | 1.3 s |
| 20 s earlier | 500 KB | Is kept | 18 s |

If both faults come together, the limit is too late: the bytes that fill the queue have already been asked for. If the directory fails first, the limit works, but it is 2061 again for as long as the directory is away.
That would put writes at risk on a healthy link, to prevent a few seconds of refusals that may never come. It was not kept.

## The fix

A renewal now goes around the queue. A home could already reach the directory through another cell, and it now reaches its standby that way too (`spanmanager/relay.go`).
Once neither the directory nor a follower has renewed its leases for 4 s, the span manager also sends its petition to that follower through every other cell. No window has changed, and nothing new is sent while the directory renews the leases.

A relay grants nothing. The follower answers as it would any petition, and the lease counts from when the home asked, so a failover's fence, its wait and its stated loss cover such a lease as they do any other.
The petition names the follower's cell ID, because a relay with a stale map could reach an earlier cell of the same name, which no failover would fence.

## The tests

- The story that showed the bug has lost its mark, and is otherwise unchanged. It fails without the fix, and passed with it in seeds 1 to 6 as well as its own.
- `TestStoryAFailoverFencesAHomeWhoseRenewalsAreRelayed` cuts the direct link instead, and then fails the home over. It fails without the fix.
- `TestStoryNoPetitionIsRelayedWhileTheDirectoryAnswers` and `TestACellGrantsNoRelayedPetitionThatIsMeantForItsNamesake` cover the cases in which the new route must not be used.
- Two older stories cut the directory off to show that renewals get through a saturated link. They now hold relayed petitions back, so that they still show it.

With real processes, a trial scene killed the directory, and cut a home from its standby for 25 s. No call was refused for lack of a lease, where 271 recorded calls were without the fix (one run each).
That scene is not kept. The narrowing itself has been run only in the simulation.

## The cost

- A home that has lost both the directory and its direct link to its standby used to stop after 8 s. If a third cell reaches both, the home now goes on serving while its stream stands still, as it does when the directory can be reached.
  A failover can then lose more, and states that. A table's lag limit still bounds it.
- While the directory and a follower are both silent, a home sends one small call a second to every other cell for that follower.
- Span managers have a new method, `renew-via`. No version was raised, because a node that lacks the method only refuses the call.

## What is still open

The lease still lapses if every route to the standby and the directory shares the narrow link, as in a fleet of two cells whose directory is down, or in a region with one uplink. The marked test shows that.
The nodes of a cell whose metadata range is down ask for their own leases, and do not use relays.

We have nothing left to try for a single route. A stream that keeps up must have a round trip of writes on their way, and those are in the queue before its receiver can know that the link has narrowed.
A smaller window on a healthy link is 2061, and a longer lease would lengthen every failover.

## Review

An independent review found that a relay passed on a restored heir's grant to a home that it knew to have been failed over. That is fixed: see [2863](2863-a-relay-brought-a-lease-to-a-failed-home.md).

A trial story failed a home over while relays were its only source of leases, with random delays on each leg, restarts of nodes in all three cells, and in about half of the seeds a relay that was cut off from the directory.
The fence and the stated loss held in 24 seeds. It is not kept. `TestStoryAFailoverFencesAHomeWhoseRenewalsAreRelayed` fails if no petition is relayed. Nothing was run on real processes.

The two older stories that now hold relayed petitions back are as strict as before. Their limits, workloads and seeds are unchanged, and the direct link is still the only route for a renewal.
Both fail when the streams' window and the expiry of late pulls are taken out.
