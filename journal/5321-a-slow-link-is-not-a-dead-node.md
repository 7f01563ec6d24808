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
