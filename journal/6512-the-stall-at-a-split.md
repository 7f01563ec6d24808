# The stall at a split

## The problem

Calls queued for up to 242 ms just after a busy range split, though not at every split.

The store takes 20 to 110 ms over a split, since it spills the range's buffer first. The new range does not wait for that: it serves once the store has its parent's earlier writes.
But all of a node's updates were in one queue, and the controller splits a busy node's ranges together. So those writes, and the word that they were stored, waited behind **other ranges' splits**.
In a log of six splits at once, the new ranges began to serve 19, 29, 82, 93, 105 and 145 ms after the orders.

Our first guess was Raft's limit on entries that are on their way to the store. It is 16 MiB, which was never near.

## The options

| Option | Verdict |
| --- | --- |
| Split one range at a time on each node | Not built. A surge would get its leaders later. |
| Give the new leader its parent's pending effects | Not built. It would join two evaluators, and the other ranges' updates would still wait. |
| **An update waits only for the splits of its own keys** | Chosen. Nothing passes an erasure, a change of members or a consistency check, as before. |

After a crash, the store may now have one range's update without another's earlier split. Each is replayed from its own log.

## Measured

Three nodes on 12 quiet cores took 110,000 writes a second for 36 s, with `--ranges-per-node=1 --split-load=6000`. The commits took turns, three times. Each figure is the whole latency of the slowest write within 0.7 s of three or six splits at once.

| | ms |
| --- | --- |
| Before | 81, 138, 88, 90, 25, 32, 94 |
| After | 35, 29, 29, 37, 26, 25 |

Those runs after it also had the small changes of [6510](6510-a-benchmark-that-names-its-limit.md). The median write took 8 ms. The target is 30 ms, which two of the six miss.

## A test that was wrong

The change shifted the simulation's schedules, and `TestFeedSeeds` then failed at seed 4: a consumer's last change of a key was older than its row.
The trace showed the consumers caught up at 64.07 s, and a write, whose caller had given up seconds before, applied at 64.50 s. A slower consumer then got it from the feed.
The test now reads the rows before and after its consumers catch up, and has them catch up again only if the rows changed meanwhile. Nobody else has checked that change yet.

## What remains

What is left is the new range's election, and its clients' search for it. Neither was timed apart. Nor were 30 nodes, or the default layout's first split in thirds with its hand-overs, in whose runs the longest stall had been 20 to 86 ms.
A new range still waits if its parent's writes are behind a consistency check or a change of members.
