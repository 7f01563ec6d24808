# A lossy link stalls the majority that is left

- Bug: review-1860
- Status: fixed
- What happened: One of three nodes lost 10% of its packets, and another was killed. Ranges then took no write for up to 2.7 s, and P17 allows 300 ms. No write was lost.
- Test: `TestALossyLinkHoldsUpNoFrameForLong` in `internal/replication/transport`
- Found by a random generator: no

## How it showed

[681](../681-a-majority-with-a-lossy-link.md) found this, and kept it as "a known miss". It is a broken promise, so it now has an id and a test.
That investigation used injected loss that imitates TCP. The script `majority-with-a-lossy-link.sh` has the kernel drop real packets, on the connections between the lossy node and its peers.

## The cause

Every write depends on the lossy link once the other node is dead. TCP waits at least 200 ms before it resends unasked, and doubles the wait each time that it loses the same packet.

## An attempt that failed

We shortened those waits, first with the settings of a network namespace, and then with socket options on both ends of each connection between peers.
Each figure is the longest stall in one run of the script (*measured*, on Linux 7.3 with a 250 Hz timer, on a busy machine).

| Least retransmission timeout | Linear timeouts for thin streams | Set by | Longest stalls, ms |
| --- | --- | --- | --- |
| 200 ms | No | Nobody: these are the defaults | 1,612; 1,935; 2,660 |
| 200 ms | Yes | `sysctl` | 1,531; 2,641; 2,668 |
| 10 ms | Yes | `sysctl` | 313; 1,468; 2,201 |
| 8 ms | Yes | `TCP_RTO_MIN_US` and `TCP_THIN_LINEAR_TIMEOUTS` | 293; 444; 535; 761 |
| 4 ms | Yes | `sysctl` | 129; 152; 179; 214 |

Only 4 ms kept the promise, and a program cannot ask for it: the kernel refuses a `TCP_RTO_MIN_US` below two ticks of its timer, which was 8 ms. The option also needs Linux 6.15.

So the socket options shorten the stalls, but missed the limit in three runs of four. We did not keep them. They would apply to every cell at all times, and a timeout that fires
although nothing was lost cuts a connection's congestion window to one segment. We could not measure on loopback how often a real network would cause that.

## The fix

The stall belongs to one connection, and not to the link. So the transport now hedges. A sender puts pings among its frames, and the receiver sends them back. When none returns in time, the sender
sends the unacknowledged frames again on a spare connection, and carries on there. The receiver drops duplicates, so frames still arrive once and in order, and a gap still shows as the end of a *conversation*, which
is the set of such connections. `internal/replication/transport/outbound.go` describes the protocol, and [sick-nodes.md](../../docs/concepts/sick-nodes.md#a-link-that-loses-packets) gives its limits. It needs nothing from the kernel.

Heartbeats now go around the stalls too, so a lossy node would have looked well, and led ranges whose clients still suffer its loss. The transport therefore reports each stall that it has hidden to the detector of sickness.

Two first versions were wrong, and a test of links that lose nothing showed it.

- Only newly acknowledged frames counted as progress. On a saturated link the copies themselves then looked like a stall, and caused more copies: 11 MB were carried for 3 MB of frames, and fewer than half arrived. Now any ping that returns in its turn is progress.
- Frames were allowed the time that they take at 4 Mbit/s. On a slower link, each large frame was sent twice. Now the rate is measured.

We also considered hedging only once a node has failed. But by then the lossy replica is far behind, and would have to catch up over that link within the 300 ms.

These are the longest stalls of single runs at a loss of 10% (*measured*, on three cores of a busy machine). The runs after the fix were spread over its last revisions, and the last figure of each of the first three rows is from the final one.

| Scene | Before, ms | After, ms |
| --- | --- | --- |
| The script | 3,147 | 88; 213; 120; 165; 73 |
| The same, with packets of 1,500 bytes | | 67; 79; 67; 140; 142 |
| Loss from `cellstone dev slow` | 800 to 1,600, in [681](../681-a-majority-with-a-lossy-link.md) | 76; 65; 73 |
| The other node is paused, and not killed | | 74; 94 |
| The kill comes 0.3 s after the loss begins | | 164; 100; 215; 92; 110; 96 |

Earlier revisions had 302 ms with small packets, and 904 ms in the last scene. They were slower to find that the link was lossy, and dialed one spare at a time.

## What it does not cover

Loss is random, so no bound is certain. The first second of a loss is the weakest, because spares must be dialed across the lossy link. The fix does not widen the link, so a heavy load, or a snapshot on the same link, can still outrun it. It was
measured only on loopback, at 1,000 writes a second. Clients' own connections to a lossy node are not hedged.

## The tests

`TestALossyLinkHoldsUpNoFrameForLong` and `TestFramesGoAroundAStalledConnection` fail if the sender never hedges. `TestEveryGapShowsAmongLossesAndResets` checks the order of frames, and three more tests check that a spare connection
keeps the rules on which rejoining relies. `TestALinkThatLosesNothingCarriesFewCopies` has narrow links, a distant peer and one that pauses.

The script stays, as `TestAMajorityWithALossyLinkTakesWrites` in the soak test. It used to drop packets only on the connections that were open at its start, so any second connection would have passed it. It now also drops them on
every connection that a node opens later. Its load, timing and limit are the same.

## The cost

- The protocol's version is 10.
- Every link between peers carries a ping and its echo for every four frames, or every 25 ms if that is less often. Each frame takes a few more locks, and up to 1 MiB of sent frames is kept for each peer. The speed of a healthy cell was not measured with care.
- A peer that is silent for 80 ms is dialed up to four more times at once, and is sent up to two copies of 128 KiB. In the test, links that lose nothing but are saturated, or pause often, carried up to 40% more bytes.
- A lossy link has up to about 32 connections in each direction. They count toward `--max-connections`.
- Fewer elections take a lossy node's leaderships before it is found sick. In four rounds of `sick-node/network` it led nothing after 191 to 790 ms, and before the fix after 275 to 1,040 ms. The median rose from 357 to 472 ms.

## Review

An independent review found no fault in the order of frames, or in the rules for replaced processes. It found two other faults, and fixed both.

- Nothing bounded the sum of the spare connections that a node dials; see [2460](2460-spare-connections-could-take-every-descriptor.md).
- The script began to note new connections 3 s after it had listed the old ones. A spare that was dialed in between lost no packets, and could have passed the test by itself. The script now notes them first.
  Its load, timing and limit are the same. It then measured 126, 75, 145 and 71 ms, and 1,767 ms with a sender that never hedges.

It ran these as well (*measured*, on three cores of a busy machine).

- Three of the transport's tests fail if the sender never changes its connection.
- The transport alone, over the kernel's TCP and with the race detector. There were three runs with losses of 10 and 20%, a cut of 3.5 s, ten resets or closes a second, frames of up to 1.4 MiB, receivers that stall, and four replacements of
  a sender whose old processes went on sending. No frame came twice, out of order, after a gap that was not reported, or after one from a later process. No goroutine or connection was left, and the transport had no data race.
- A cell of 30 nodes at 300 writes a second, in which one node was paused for 5 s, another was paused five times, and then all links lost 5% of their packets. It ran once with hedging and once without. Both lost no order, and both stalled for about 700 ms at most.
  The busiest node had 240 descriptors open, against 192, and the machine had about twice as many connections during the loss. While all links lost packets, two nodes called their own network sick, against one.

It only read that a spare connection passes the same checks of identity as any other, and it did not repeat the measurements of narrow links.
