# The festival at full rate

> **Superseded** as a measurement of plain writes by [7051](7051-the-festival-once-more.md).

## The question, written before any machine was borrowed
`scripts/festival` played three cells of 30, with TLS and streams but no delay, on 24 of one machine's 32 cores. The load had the other 8. The nodes were `46fc7872`.

| Offered for 20 s | Completed | Nodes' cores | Load's cores | p50, p99 (ms) | The load was late by (p99) |
| --- | --- | --- | --- | --- | --- |
| 150,000 | 125,000 | 22.2 | 6.4 | 158, 5,440 | 2.4 s |
| 300,000 | 192,000 | 22.5 | 7.2 | 213, 4,915 | 2.3 s |
| 600,000 | 206,000 | 22.1 | 7.3 | 151, 5,308 | 2.9 s |

Every answer was right. Both the nodes and the load had filled their cores, so that machine cannot say what gives way.

So: with cores to spare for both, what rate does the merged code hold, at what cost, and what breaks first on the way to 1,200,000 writes/s?
In [4081](4081-the-festival-on-separate-machines.md), ten machines a cell did no better than six, and nine for the load ran late. So we take six machines of 8 cores for each cell, and twelve for the load.

## The method
Every machine was a virtual one with 8 cores, and each server ran five nodes with `--memory=4GiB`. Three in each region also ran a node of the directory. The regions were 80 ms apart. Each figure is *measured*, in one run.

```sh
scripts/festival sell FOLDER RESULTS I N RATE --duration 30s --max-backlog 100000
scripts/festival report RESULTS...
```

- The load was asynchronous, with dated ids. As in 4081 it was **near every region**, except for carts. The runs on one cluster followed one another on one fleet.
- 10 to 20 GiB of each machine's memory were touched before the nodes started.
- **The machines were noisier than in 4081.** Their hosts withheld 1 to 65% of each one's time, and which machine lost most changed within a minute. The network took 1.5 cores of each server.
  So the load was sometimes late although half its cores were idle. The round trip is that of pings from the load to the servers, during the run.

## Plain writes
| Nodes | Load's processes | Offered | For | Nodes' cores | p50, p99 (ms) | Round trip p50, p99 | Load late (p99) | Errors | Lag p50, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `46fc7872` | 24 | 150,000 | 30 s | 30 | 21, 126 | 5.6, 58 | 11 ms | 0 | 0.3 s, 4.5 s |
| | 24 | 300,000 | 30 s | 44 | 25, 317 | 7.4, 72 | 29 ms | 0 | 0.7 s, 25 s |
| | 24 | 600,000 | 30 s | 61 | 40, 2,720 | 8.3, 106 | 150 ms | 6% | 6.0 s, 27 s |
| The same, logging each stream's state | 6 | 300,000 | 50 s | 34 | 20, 112 | 6.4, 57 | 28 ms | 0 | 0.2 s, 3.0 s |
| | 12 | 600,000 | 40 s | 61 | 52, 2,736 | 14, 105 | 1.1 s | 0.7% | 4.3 s, 36 s |
| With the fix for workers below, and that log | 9 | **300,000, with faults** | 180 s | 43 | 28, 537 | 6.3, 44 | 150 ms | 0.7% | 0.4 s, 12 s |
| | 9 | 600,000 | 40 s | 60 | 38, 3,146 | 8.2, 61 | 0.7 s | 4% | 7.4 s, 41 s |

Every answer was right, and all the books balanced. *Errors* are a share of the writes and reads offered. *Lag* is what remote reads stated; over 1% of acknowledgments stated an unknown one in five of the runs.
**No rate met all the targets.** 300,000 was the highest with no refusal, in two runs of three.

In the long run, a machine was cut off and lost its power at 60 s, for 40 s. All five of its nodes had the kind of disk that drops unsynced writes. Their ranges had new leaders within 0.6 s, and the longest stall was 1.2 s.
At 125 s another machine's nodes ran for 10 ms in every 40, for 40 s. No call failed in the 40 s after that began, but one stream's lag reached 18 s. Three quarters of the errors came before the first fault.

## What gave way
**1. The most wanted item's leader gets a third of a core.** At 300,000 it has 16,000 writes and as many reads a second, and it made most of the refusals. Its event loop was 72% busy by the clock, and 32% by the profile.
We guessed at a lock, or at the host. An execution trace on a cluster of five machines showed 1% in locks, and that machine lost 1% to its host.
But each of the node's threads waited in the kernel's run queue twice as long as it ran. The machine was 30% idle, with about 20 runnable threads at other moments: its nodes work in bursts.

**2. Streams wait for the standby's slowest leader.** At 600,000 a stream carries 16 to 19 MB/s. A segment was stored in 20 to 60 ms, and applied in 0.5 to 2 s.
A standby's span has four or five ranges, which never split for load. One node leads a copyset's home range and its standby range, and often runs a receiver, while most nodes lead nothing.

**3. Leaders keep moving.** The first cluster had 238 verdicts of sickness in three minutes, and its receivers restarted 91 times. Each restart cost 2 to 5 s of lag, which was otherwise 0.2 s at 300,000.

**4. The cost is in rounds, and not in writes.** It was about 20 cores, and 70 µs for each write.

| | Share of the nodes' CPU at 300,000 | A stage, mean and p99 (ms) | At 300,000 | At 600,000 |
| --- | --- | --- | --- | --- |
| System calls | 26% | Tick | 7.8, 20 | 8.3, 30 |
| Go's scheduler | 9% | Queue | 1.0, 30 | 2.5, 50 |
| Spills | 9% | Evaluation | 0.4, 5 | 0.8, 10 |
| Allocation | 8% | Sync | 1.6, 15 | 1.9, 20 |
| Evaluation | 6% | Commit | 11, 100 | 17, 100 |

## What was fixed
- **A span was taken back from its workers as soon as they had it,** 11 times in 16. A node's first pull takes eight round trips, the inherited window closed meanwhile, and the link seemed narrow. Each time, the receiver dropped up to 150 MB.
  A worker now connects first. None of the next cluster's nine divisions was taken back. That did not cure the lag, since workers do not make a standby apply faster.
- **The benchmark showed stalls of 11 s that never happened.** It charged a write that was retried after a split to the new range, from when it was first due. Some of 4081's longest stalls may have been such.
- The benchmark of carts called it wrong when a failover dropped a durable shard's hold, which [P29](../docs/promises/carts.md#p29-a-durable-inventory-loses-no-order-and-needs-no-operator) allows. Its copies could not hold carts at all.

## Durable carts
The callers were inside their regions, with one process on each machine. Each cell had ten shards, with keepers. The carts had deep stock, and a fifth were held first. The standing order was `--failover-after 5s --max-loss 30s`.
A whole cell was cut off and then lost its power, with every node on the kind of disk that drops unsynced writes. It came back 30 s later. Each run with a fault lasted 40 s.

| Nodes | Carts/s | The cut | The other cells placed, of all and of held carts | The dead cell's callers placed | Its held carts worked after | p50 before the cut (ms) | Nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before `539708d2`, 9 callers | 50,000 | None | All | | | 220 | 36 |
| | 150,000 | At 12 s | 37 to 77%; 73 to 85% | 49 to 76% | **Only once it was back** | 400 to 2,300 | 37 |
| `319fcbba`, 12 callers | **75,000** | At 17 s | **99.99%; 100%** | 98.7% | **14 s** | 190 | 35 |
| | 150,000 | At 17 s | 87% and 79%; 95% and 86% | 81% | 14 s | 250 to 660 | 45 |

**No acknowledged order was lost, and the targets for a lost cell hold at a quarter of the peak.** 300,000 was not tried. Every cart and item was read back, but at 150,000 we did not wait for the closing `inventory check`.
A cart of the dead cell that was sent during the failover waited for it, and was then refused as `shard_closed`. The 14 s run to the first answer that placed one; that call had been sent at 12 s.

- In the first cut, the standing order was held back for want of room. It no longer is.
- At 150,000, up to 10% failed in some seconds before the cut, and about as many in the 11 s after it. **The share fell to about half only when the failover ended.** We suppose that the new standbys' backfills did that, and did not trace it.
- A cart costs its caller 200 µs of CPU. A sixth of that is the goroutine that watches for its cell's death.

## The question for ten machines a cell
If the busiest loops wait for the kernel's run queue, then three nodes on a machine should hold more than five. Do they, and what is completed when 1,200,000 writes/s are offered?

## The answer, at `66f5562b`
**They hold more, and the target is missed by a factor of four.** The load had 12 processes, and 24 in the last run. The hosts again withheld up to 64% of a machine's time.

| Offered | For | Nodes' cores | p50, p99 (ms) | Round trip p50, p99 | Load late (p99) | Errors | Lag p50, p99 | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **300,000** | 30 s | 33 | 13, 82 | 2.3, 40 | 9 ms | **0** | 0.2 s, 0.9 s | 0.3 s |
| 600,000 | 40 s | 57 | 18, 172 | 4.5, 39 | 6 ms | 0.15% | 0.4 s, 21 s | 0.5 s |
| 450,000, with faults | 180 s | 47 | 15, 340 | 3.0, 51 | 180 ms | 0.5% | 0.3 s, 6.5 s | 0.8 s |
| 1,200,000 | 45 s | 86 | 41, 5,276 | 11, 127 | 5.1 s | 11% | 14 s, 45 s | 3.3 s |
| **300,000, with faults,** at `919fc722`, from 8 processes | 180 s | 41 | 18, 1,163 | 4.1, 47 | 1.3 s | **0** | 0.3 s, 2.9 s | 1.7 s |
| The target | 180 s | 64 | p99 25 above the round trip's | | | 0 | p99 1 s | |

Every answer was right. At 1,200,000 the fleet completed 1,209,000 writes/s, but a fifth of those were releases that refusals had caused, and it placed only two thirds of the orders.

**So 300,000 writes/s is the highest rate that was served whole for three minutes, through a power loss and a limping machine.** That run had a cluster of its own. It missed the targets for latency and lag.
Its p99 is mostly the load's lateness. The first copy, which was on time, had a p99 of 103 ms.

At 450,000 nothing failed for 70 s. The machine that lost its power at 60 s happened to lead the most wanted item. Its copyset's two other nodes then had all its ranges and a receiver, and refused calls until 20 s after it was back.
The limping machine caused no error in its first 35 s. This cluster divided spans 18 times and took them back 5 times, for reasons that we did not log.

## What remains
- Give the event loop its share of the processor. A thread of its own at a higher priority is the first thing to try; it has not been tried.
- Count a stream's writes as load when leaders are placed, and keep receivers and standbys off the node that leads the most wanted item.
- A change of leader makes acknowledgments state an unknown lag for two round trips. On such machines that alone is over 1% of them, at times.
- On the second cluster, the goroutine of a node's receivers stood still for 0.6 to 1.2 s several times, and used no CPU. It did not recur in the seconds that we traced on the third, where twice as much memory had been touched.
- No run had callers' own ids or blocking calls of plain keys. The pause of 3% of a cell, and the saturated links, were not played.
