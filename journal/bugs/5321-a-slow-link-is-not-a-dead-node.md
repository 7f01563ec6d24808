# The client took a slow link for a dead node

- Bugs: callers-2, callers-6
- Found by: an independent test of the clients
- Tests: `TestAnAnswerMayTakeLongToArrive`, `TestANodeIsReachedHoweverLongTheRoundTrip`, `TestASlowDialStillReportsAWrongToken` and
  `TestAnOverdueDialDoesNotDelayTheEndOfACut` (client), `TestANodeShowsThatItIsAliveWhileAFrameArrivesSlowly` (clientconn),
  `TestEachPartOfATLSRecordIsAnArrival` (wire)

**How it showed.** At 2 Mbit/s, a value of 1 MiB could be neither read nor written, whatever the deadline. A bulk load that needed 10 s had
4,591 of 6,000 puts fail in 40. With TLS and a round trip of 700 ms, no connection could be made.

**Causes.** The client hung up after 3 s with an unanswered lookup and no whole frame. The lookup, or its answer, was waiting behind the large
frame. And a dial, a TLS handshake and a hello had 2 s together.

**Fix.** Any byte is a sign of life. Bytes are counted beneath TLS, since one record of 16 KiB can take seconds when many connections share
a link. For the other direction, a node that has been receiving for a second with nothing to say sends a frame with no results. The
released clients accept that, so their uploads gain too. The limit on silence grows by the connection's quickest round trip.

A dial still counts as failed after 2 s, and a new one begins. But one overdue dial for each node goes on for up to 30 s, and whichever
finishes first is used.

**Options.**

| Option | Why not |
| --- | --- |
| Double the limit on a dial after each timeout | TCP retries a SYN after 1, 3, 7 and 15 s, so a client would find the end of a cut later. Calls would also end as `timeout` where they now say which node is unreachable. |
| Count the client's own writes as progress | They fill a socket's buffer just as well when the node is paused. |
| A ping as the node's sign of life | Released clients hang up on it. |

The first keepalive came after 500 ms. That is also how long a frame may wait for memory, so `TestLargeFramesOfAllSessionsCostBoundedMemoryTogether`
got a frame on a pipe that it never reads, and failed. A second is what clients already allow for a held lookup.

**Cost.** One reading of the clock for each read of a client's socket, at both ends. One more socket for each node that cannot be reached.

**The stall after a real failure** was measured with the drill `failover` on three nodes, before this change and
[5320](5320-slow-writes-wait-for-their-deadlines.md), and after both. The machine was very busy, so the worst rounds took from 58 to 1,373 ms
before and from 81 to 489 ms after, and say little. These are the medians, in ms.

| Scene | Before | After |
| --- | --- | --- |
| Killed, 12 rounds, with both programs running at once | 66 | 72 |
| Killed, 3 and 5 rounds, one program after the other | 47, under 25 | 66, 43 |
| Paused, 3 and 5 rounds | 98, 77 | 98, 75 |
| Cut off, 3 rounds | 111 | 95 |
