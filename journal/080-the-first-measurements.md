# The first measurements

The tables are in [5780](5780-measurements-that-newer-ones-replaced.md#before-the-store-was-rewritten). This is what they taught us, and what we still do not know.

## A short probe flatters everyone
The prototypes' 8 s probes gave etcd 10,600 to 21,700 writes/s and Redis 35,600 to 43,400, and we expected about that.

| | Best 3 s probe | Held for 60 s | Share (derived) |
| --- | --- | --- | --- |
| Cellstone | 73,400 and 80,000 | 53,526 and 52,219 | 73% and 65% |
| etcd | 19,200 and 23,800 | 9,018 and 7,811 | 47% and 33% |
| Redis | 73,800 | 22,570 | 31% |

A search keeps one store, so each failed hold leaves more data for the next. That may cost etcd most, since nothing is ever
compacted there. We therefore also give the ratio that is least kind to us, our held rate over its best probe: 2.2.

Redis failed at 24,100 with a p99 of 27.5 ms, and held 22,500 with 6.3 ms. That looks like a disk that hiccups rather than
a limit of Redis, though we did not trace it. We do not claim to be faster than Redis.

Committing etcd's backend every 10 ms, which [022](022-the-peers.md) left open, gave a better probe and a worse hold. With
one run each, we kept 25 ms.

We planned three rounds, guessing two minutes for a search. They took 3 to 5, nearly all of it in holds that failed, and
our time on the quiet machine ran out after two runs of Cellstone, two of etcd and one of Redis.

## Thirty nodes are not ten times three
We began the search at 40,000 writes/s, and it ended at 2,550. The host had withheld 373 s of CPU in that run's 173 s,
so we searched again, and got 4,813. Both are published. A write cost 4 ms of CPU there, against 0.16 ms on three nodes
(derived). The prototypes had warned of 5 to 7 times at equal load. Our guess is wake-ups: with 76 ranges at this rate,
hardly any write shares a batch or a sync with another. We have no profile yet.

## Repair missed its target
p99 went from 2.8 to 6.0 ms while 1,031 MiB was rebuilt in 18 s: 2.1 times, against a target of 2. All ten nodes share one
disk here, so every log's sync competes with every snapshot, but we have not shown that this is the cause. We did not run
it again to get a better figure.

## Power loss, and a check that missed
A pass means little unless the same cuts catch a real bug. So a cell built with `early-ack` ran beside the real one, on the
same machines. We slowed the disks for the last two cuts, to widen the time between its acknowledgment and its sync.

We expected the recorded history to catch it, and the checkout's totals to be the weaker check. It was the other way round.
The bug lost takes on six items, and the books showed it. The record, at 400 calls a second of which a fifth were writes,
passed. The bug loses only what was acknowledged just before a cut, so a check needs many writes, each of which stays
visible to the end. Run both loads, and record at the highest rate that the machines can take.
