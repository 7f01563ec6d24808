# An idle steward under 2% of a core

## The problem
An idle node may use 2% of a core, and the steward is a node. Forty nodes reporting once a second over HTTP seemed too
little to matter. The first measurement was 4.5%.

## What we tried
`dev up --nodes 38 --domains 5`, which has 40 nodes, idle for 20 s. The machine had 32 cores and other work, and runs of one
build differed by 0.4, so trust the difference between the columns more than either.

| | Steward | Median node |
| --- | --- | --- |
| An HTTP request for each report | 4.5, 4.8% | 1.9, 2.1% |
| Unchanged surveys left out (and slower idle beats, in `liveness`) | 2.8% | 1.0% |
| Lines of JSON on one connection that stays open | 1.8, 1.9, 2.2% | 0.9, 0.9, 1.0% |
| The same, with reports spread over the second | 3.0% | 1.1% |
| In one burst again, and idle nodes report every 2 s | 1.1, 0.9% | 0.6, 0.5% |

Deciding is nearly free: 0.2 ms a second. In the first profile, JSON was 11% of the time and Go's scheduler 37%. The cost is
in waking up, which is why the steward tells each node when to report next, so that they all come together.

The slower pace has a price. An idle node's silence takes up to 3 s to notice, not 2, unless its peers speak first, and
an order can wait 2 s. Nodes without replicas have no peers, so they keep the usual pace.

## The other direction
Orders travel only in replies, so forming a cell would take a second for each of its stages. We considered holding each report
open until there was news, but then a slow steward and a paused one look alike. Instead, for 2 s after any change, a small cell
reports up to eight times as often. Forty nodes go from nothing to settled in about 2 s.

That took 12 s at first. New ranges rarely start under the leader that was planned, and a range that had been handed over was
left alone for 10 s, to prevent flapping. Hand-overs cannot flap anyway (see 042), so only a failed one now earns that wait.
The fix for momentary lags (see 041) went in at the same time, and we did not tell their shares apart.
A cell that restarts whole still takes 11 s to settle, though it serves long before: every node has to be steady first.
