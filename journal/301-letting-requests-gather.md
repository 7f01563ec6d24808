# Letting requests gather

> **Superseded** by [3300](3300-paced-rounds.md).

## The problem
Thirty nodes held 4,813 writes/s on 20 cores. Every frame from a client began a round of replication, and a round costs the same
syncs, system calls and wake-ups whether it carries one request or a hundred. A fixed delay would cure that, and tax a lone client.

## The choice
After taking in a dozen requests or more at once, a node takes no more for 100 µs for each, up to 2 ms. A lone client is never kept.
An open loop above about 10,000 requests a second grows its own batches until it reaches the limit. A closed loop of a few dozen
clients cannot be told from that, and pays up to 2 ms a request. We have not measured how much rate they lose.

Where rounds are slow anyway, it waits half a round, up to 8 ms. That took 30 nodes on 12 cores from 113,558 to 189,484 writes/s
saturated, though the floor on batches rose at the same time. One run each.

Raft also sends each follower a message when the commit index moves, and gets one back. Nobody waits for those, so they now wait up to
5 ms for a frame that is going anyway.

Thirty nodes now hold 46,533 writes/s.

## Threads
At 150,000 writes/s, three nodes on 12 cores, one run each:

| Threads a node | GOGC | p99, ms | Cores |
| --- | --- | --- | --- |
| 12 | 100 | 37.4 | 7.3 |
| 12 | 400 | 27.6 | 7.0 |
| 6 | 400 | 20.9 | 6.5 |
| 4 | 400 | 21.1 | 6.0 |

So local fleets give a node fewer threads, and GOGC is 300 within `--memory`. One thread is too few: such a node stalled for 300 to 900 ms.
