# Copying a large range in pieces

A full node took 2 to 3 hours to rebuild, because it shared all its ranges with two nodes and only leaders sent. [Large ranges](3350-one-range-and-one-leader-for-each-copyset.md) would
have made that worse. One snapshot of 52 GiB takes 28 minutes, starts again at any fault or change of leader, and outlasts the log.

## Options

| | Verdict |
| --- | --- |
| Split, move and merge | [Built and measured](3352-ranges-that-merge.md). It lost. |
| The learner follows the log from the start, while pieces of any age arrive | Not built. No copy could outlast the log. But the node would hold a replica with an index and only some of its rows, and rejoining, `node trust`, adoption and consistency checks would each have to know that. |
| An entry freezes every replica at one index, and the receiver fetches pieces from any of them | Chosen. What is installed is an ordinary snapshot, in one step, so none of those changes. |

Replicas have the same rows at one index, but pack their retry records differently. So the rows are cut into at most 257 pieces, and each other section is one piece. A piece that fails is fetched again, from any source.

Every source keeps its log meanwhile, up to eight times `--log-size` plus the range's size. So a copy outlasts the log only if the node's writes are faster than the copy, or its disk is short of room.
The receiver does not record its pieces, and starts again if it restarts. A follower with damaged rows can now pass them on, where only a leader could before.

## Peers

Two nodes that share more than `--split-size` trade a replica with a third. In the controller's model of 30 nodes:

| On each node | Replicas | Peers, at least | Most shared with one | Replicas copied in this step |
| --- | --- | --- | --- | --- |
| 50 GB | 1 | 2 | 50 GB | 0 |
| 110 GB | 2 | 4 | 55 GB | 26 |
| 220 GB | 4 | 8 | 55 GB | 66 |
| 450 GB | 8 | 16 | 56 GB | 174 |

So a cell that fills copies about as much as it ends up storing. The price of 16 peers is eight times as many copysets, each with its own rounds. We have not measured that in a full, busy cell.

We first judged trades by bytes. `drill reshape` with the default layout then never settled: it moved 500 replicas in two minutes, because estimates of size wander and six nodes can never have enough peers.
Trades are now judged by width, which does not wander, and the same seed passes. In the failed run all six nodes also logged nothing for 11 s, and calls timed out. The machine was busy, but we did not find the cause.

## Measured

`drill repair --only node --light-record` at 10,000 writes/s, once each. The three ran side by side on one disk, and their processors often waited for the host, so the latencies prove little. All passed, with no error.

| Code | Cell | Rebuilt, MiB | Seconds | p99 before and during, ms |
| --- | --- | --- | --- | --- |
| `8ccf7e51`, six ranges from two leaders | 6 nodes | 420 | 8.9 | 12, 50 |
| `e3864a0e`, one range from both replicas | 6 nodes | 421 | 8.1 | 16, 52 |
| The same, with `--split-size=32MiB` and no limit on the cell's moves | 15 nodes | 202 | 2.6 | 18, 113 |

At 52 MiB/s for each range, a full node's eight ranges of 52 GiB take 17 minutes (derived). That needs eight copies at once, which the default budget allows from 64 nodes on. We have copied no range larger than 421 MiB.
