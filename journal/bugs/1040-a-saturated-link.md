# On a saturated link the streams made no progress, and the home lost its lease

- Bug: cells-2
- Status: partly fixed
- What happened: Through a link of 2 Mbit/s with 6 s of queue, streams advanced at 0% of real time, and a home served nothing for 40 s of 50.
- Test: `TestStoryStreamsShareASaturatedLinkAndThenDrain` in `internal/lab/sim`
- Found by a random generator: no

## Cause

Nothing bounded a stream's bytes in flight, so TCP filled the queue, and the renewals of leases waited in it for longer than their 3 s.
Every range got the same bytes, so the link carried entries that could not be applied for a long time. And a stream shrank its answers
to 4 KiB whenever a round trip was long, even if the queue was that of the opposite stream. The drills and the simulation missed this,
because their narrow links let calls pass the streams.

## Fix

One rule is applied in two places: **have in flight only what was delivered in the last 0.75 s, and 32 KiB more.** Summed over all senders,
that is 0.75 s of the link's rate and a constant for each, so the queue is bounded without a measurement of one-way delay, which would need
clocks that agree. The constant makes senders with the same round trip converge to the same rate, as in TCP Vegas and FAST. Like LEDBAT
(RFC 6817), it yields to traffic that does fill the queue. Bytes that took longer than 0.75 s count for less in proportion.

1. **A stream's window** (`stream/window.go`) goes to the range that is furthest behind. A range that has fetched its share beyond the
   watermark gets only probes, which carry acknowledgments and keep the stated lag current. Empty pulls count too, since a
   dozen ranges that are polled every 50 ms fill most of such a link by themselves.
2. **A connection's window** (`platform/pacing`) reads the socket's unacknowledged bytes. It covers what cannot be asked for in small parts:
   a large entry, a backup, and the answers that were owed when the link narrowed.
3. **Renewals with a standby overlap,** and an answer is awaited for a whole lease. A lease still counts from its request, so safety is unchanged.

Status also no longer calls a stream stalled only because its survey took over 0.7 s, if a report of the last 3 s says that it advances.

## What failed on the way

- The stream's window alone still lost the lease for 40 s at 25 Mbit/s of writes.
- A connection's window without the discount for slow bytes kept 4 s of queue. Six connections took turns, and each saw the whole rate in its turn.
- Serving the oldest range first was not enough. It can have only a few pulls in flight, and the others took the rest and ran 6 s ahead.
- One pull that was held up at its range used up the window of the whole stream, which an existing story showed. A pull now stops
  counting once much later ones have been answered promptly.
- A constant of 64 KiB carried no more than 32 KiB did.

## Measured

With real processes, cubic and `tc tbf`, in cells of six nodes. Each figure is from one run on a busy machine.

| | |
| --- | --- |
| 1 MiB values at eight times the link's rate, both ways, for 40 s | Every write was answered within its 2 s |
| Writes at twice the link's rate, both ways | The streams advanced at 55% and 64% of what the link allows, before headers, and then drained |
| With a lag of 12 s that was still growing | Writes that waited for the standby took 28 and 35 s, and jobs 2 to 4 s |
| A failover across the link | It stated 49 s, and dropped 39 s |

    CELLSTONE_SOAK=1 go test -tags e2e -v ./cmd/cellstone -run 'SaturatedLink|CrossANarrowLink'

The first script then showed 42% of real time in both directions, of a possible 58%, and no second without service. Streams of many
ranges still fall short: see [1045](1045-many-ranges-on-a-saturated-link.md). The drill passed without the fix too, so it only exercises the queue.

That command needs root. CI has the stories in `sim/saturatedlink_test.go`, the drill `backlog/deep-queue`, and the tests of `pacing`. Half
of the narrow links in the simulation's seeds now have a queue. `TestSlowCellsAreNotTakenForANarrowLink` expects the same sizes as before,
but reads them from the window, since the limit no longer shrinks with the round trip.

## Cost

- A stream or a connection that has been idle starts at 32 KiB, and doubles in each round trip. So a burst between regions takes a few round trips longer.
- Where the round trip is well over 0.75 s for reasons that are not ours, a stream gets about 32 KiB for each round trip.
- Each write to a connection between actors takes one or two more system calls. The effect on throughput was not measured.
- The queue grows by up to an eighth of a second, at 2 Mbit/s, for each connection that has a large answer to send. Cells of 60 nodes were not tried on a real queue.
  In the simulation, a failover of such a cell with a lag of 10 s stated a loss of 18 s, and dropped no more (`TestStoryACellOfSixtyNodesBehindASaturatedLinkCanBeFailedOver`, one seed).
- A direction with few streams gets no more for each than the streams of a saturated opposite direction do.

## Review

An independent review read the overlapping renewals, and found no way for a late or reordered answer to lengthen a lease. Each answer is
kept with the time of its own request, and an older one never replaces a newer. The light stampede of CI passed once on four busy cores.
The tests of `pacing` fail with a constant of 4 MiB, and without the discount for slow bytes. The Go client does not import that package, which needs Linux as a node does.

It found [1241](1241-a-paced-write-ignored-its-deadline.md) and [1243](1243-status-across-a-saturated-link.md), and two more costs. A paced connection writes its
frames one by one, instead of gathering them. And a stream is slower to meet a sudden load on a wide link with a long round trip. This is the highest stated lag in
the simulation, whose links have no slow start, when 3 MB/s began at once (one seed each):

| Round trip | Before | After |
| --- | --- | --- |
| 0.18 s | 0.3 s | 0.3 s |
| 0.48 s | 1.7 s, and under 1 s after 4 s | 4.8 s, and about 1 s after 8 s |
| 0.58 s | Not run | 7.6 s, and under 2 s after 12 s |
| 0.68 s | It did not keep up | It did not keep up |

`scripts/soak` now runs the tests on a real queue. After these changes, the two of a saturated link passed again, with streams at 61% and 56%.
