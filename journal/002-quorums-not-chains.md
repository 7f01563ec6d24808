# Quorums, not chains

## The problem
A write must reach several disks. Chain replication passes it down a line and acknowledges at the tail. It needs no
elections in the data path, and each node sends each byte once, where a Raft leader sends it twice. But the failure that
we most expect is not death. It is 3% of a cell going quiet for a few seconds.

## Options
All figures are *derived*, with each node paused independently with probability p.

| | Stalled until the nodes return or are replaced, p = 3% | p = 10% | Stalled for one election | One write's path |
| --- | --- | --- | --- | --- |
| Chain of 3 | 1 − 0.97³ = 8.7% | 27% | | 3 syncs in a row, 4 hops |
| Raft, 3 replicas | 3p²(1−p) + p³ = 0.26% | 2.8% | p | 1 sync, 4 hops |
| Raft, 5 replicas | 0.026% | 0.86% | p | 1 sync, 4 hops |

A chain can cut a slow node out, but that takes an agreement by some other consensus group, for every chain that the
node is in, and a copy to bring it back. It turns "slow" into "dead", which is the mistake that we must not make. A quorum
does not notice a slow follower at all.

We did not build the chain. A factor of 33 in stalled ranges is not a trade-off that a benchmark would reverse.

## The choice
Raft, through `go.etcd.io/raft/v3` v3.7.0 and its `RawNode`, which has no goroutines, clocks or I/O. We write no
consensus algorithm. We do write all that the library leaves out, and that turned out to be most of the risk: when to
elect (007) and when a disk can be believed (008).

## What it costs
The leader sends each entry to every follower. Leaders are spread evenly, so every node sends the same in the end.
And p of all ranges still wait for an election, which makes election time the figure to work on.
