# The festival on separate machines

> **Superseded** as a measurement by [6760](6760-the-festival-at-full-rate.md).

## The question, written before any machine was borrowed
On one machine of 32 cores, three cells of 30 nodes with TLS, streams and links of 80 ms did not hold 150,000 writes/s from three blocking callers.
They completed 115,000 on 19.3 cores, the generators fell 7 s behind, and runs at 300,000 and 400,000 had not ended after a minute.
The nodes and the load compete for the cores there, so that machine cannot say which of them gives way.

So: with enough cores for both, what rate do three cells of 30 hold, what breaks first on the way to 1,200,000 writes/s, and how many cores do the nodes need?
The smallest cluster that can say has three machines of 8 cores for each cell, and three for the load. It grows only when its cores are the limit.

## The method
Three cells of 30 nodes and a directory of nine came up from one description, with TLS, in 20 to 30 s. The regions were 80 ms apart. Every machine was a virtual one with 8 cores,
and was one domain of its cell. Each figure is *measured*, in one run.

```sh
cellstone bench checkout --mode blocking --max-backlog 30000 --rate RATE --duration 40s --run NAME --copy I --copies N --out I.json
cellstone bench merge *.json
```

- **The load was near every region.** Plain keys hash over all cells, so a caller inside one region waits 80 ms for two writes in three, and could never see a p99 of 25 ms.
  The figures describe a shop that sends each request from its key's home region.
- **The machines are noisy.** Their hosts took 10 to 30% of the time that they wanted, and their network runs on their own cores. The round trip below is that of 20 pings a second
  inside a region, during the run. Its p99 alone is near or above the target of 25 ms.
- A new machine's first use of a page took four times as long as later ones (16 GiB in 15 s, and then in 4 s). From the second cluster on, 14 or 16 GiB were touched before the nodes started.
- *Completed* writes include the releases that refusals cause, so under overload they flatter. *Errors* are the share of offered requests whose first attempt failed. *Lag* is what remote reads stated.

## What broke, in order
| Commit | Machines a cell | Offered | Completed | Nodes' cores | p50, p99 (ms) | Round trip p50, p99 (ms) | Errors | Lag p99 | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c219b367` | 3 | 150,000 | all | 18 | 13, 272 | 1.9, 24 | 0 | 1.3 s | 0.6 s |
| | | 300,000 | all | 28 | 19, 1,532 | 2.7, 37 | 1.6% | 14 s | 1.1 s |
| | | 600,000, async | 478,000 | 35 | 32, 2,654 | 3.2, 39 | 3.6% | 25 s | 1.1 s |
| `ba3837bc` | 6 | 300,000 | all | 29 | 16, 100 | 2.6, 24 | 0.1% | 8.7 s | 0.2 s |
| | | 600,000 | 559,000 | 49 | 26, 13,894 | 4.1, 26 | 7.6% | 26 s | **23 s** |
| | | 1,200,000, uniform | 1,041,000 | 65 | 97, 2,343 | 4.5, 22 | 28% | 51 s | 12 s |
| The same, with `--ranges-per-node=2` | 6 | 600,000 | all | 48 | 25, 261 | 4.9, 29 | 3.3% | 24 s | 0.5 s |
| | | 1,200,000, uniform | 1,032,000 | 67 | 73, 3,506 | 3.8, 18 | 19% | 51 s | **a span closed** |
| `9b1bafee` (10 of 18 copies' results, scaled up) | 6 | 300,000, with faults | all | 32 | 15, 51 | 2.7, 15 | 0.0002% | 2.8 s | 0.4 s |
| | | 600,000 | all | 51 | 24, 188 | 4.0, 19 | 0.4% | 27 s | 0.5 s |
| | | 1,200,000, uniform, async | 1,073,000 | 70 | 40, 4,456 | 7.7, 31 | 0.2% | 41 s | 4.4 s |
| `8076de27` | 6 | 600,000 | all | 49 | 19, 166 | 3.3, 29 | 0.8% | 10 s | 1.4 s |
| | | 1,200,000 | 1,097,000 | 69 | 65, 1,983 | 4.1, 21 | 16% | 54 s | 3.2 s |

No answer was wrong. The books could not be checked where the span closed, and not across copies at `9b1bafee`, where we deleted some results before we had copied them.

1. **A few event loops were full while most nodes idled.** A cell began with five or six home ranges on 30 nodes, split them slowly, and then moved replicas at the peak.
   A loop on these machines was full at 20,000 to 30,000 writes/s with as many reads. Homes now cover every copyset, and nothing moves in a surge.
2. **Hundreds of verdicts of sickness,** 540 in 150 s, kept leaders moving. The verdict is now more tolerant, and later runs had 50 to 100.
3. **A congestion collapse that needs TLS.** One range with a steady leader answered no client for up to 23 s, and went on so after the load had ended. A node paused after each partly refused frame
   if its buffer was empty, which under TLS it always is. We had guessed at a queue in the client. It is fixed.
4. **A false verdict that a home had gone back** closed a span until an operator acted, with no fault at all. A receiver's workers had left stale landmarks. It has not been seen since that was fixed.
5. **Streams fall behind** before homes refuse much.

## The question for a larger cluster
With six machines a cell, the nodes' machines were 70% busy at full rate, and the nine for the load 85%, so that the generators ran 2 s late. Is the rest of the gap ours or the machines'?
That takes ten machines a cell and twelve for the load. It is also the first run of the whole three minutes with faults.

## The answer, at `e0c2434d`
**The target is missed, and more machines did not help.** Some of these had older processors, so their cores do not compare with those above. We cannot tell how much of the rise is the code's.

| Offered | For | Completed | Nodes' cores | p50, p99 (ms) | Round trip p50, p99 (ms) | Errors | Lag p50, p99 | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 30 s | all | 29 | 15, 66 | 3.0, 26 | 0 | 0.2 s, 10 s | 0.3 s |
| 300,000 | 30 s | all | 41 | 17, 80 | 3.3, 23 | 0.06% | 0.2 s, 5.6 s | 0.3 s |
| 600,000 | 40 s | all | 67 | 28, 213 | 4.7, 29 | 1.1% | 0.5 s, 12 s | 1.1 s |
| **1,200,000, with faults** | 180 s | 1,104,000 | 98 | 74, 25,821 | 6.2, 34 | 13% | 37 s, 179 s | 49 s |
| The target | 180 s | 1,200,000 | 64 | p99 25 | | 0 | p99 1 s | |

![The rate against the cores](4081-rate-and-cores.svg)

In the long run, a machine with three nodes lost its power for 50 s, and another's nodes ran for 10 ms in every 40, for 40 s. Neither shows in the rate. All 37 million orders were read back, and the stock balanced.
Its p99 and its stall are mostly the generators', of which the slowest ran 30 s late and more. They also dropped 7% of the carts at their bound on requests in flight.
Status showed the lag at 150,000 only in the first seconds, just after the items were loaded. At full rate the streams were far behind, so keeping up would take more cores than these.

## Carts
The callers were near every region here too. Each cell's power was cut after it had been cut off, so that it was silent. Only a part of its nodes (6 to 10 of 30) had the kind of disk that drops unsynced writes.
The standing order was `--failover-after 5s --max-loss 30s`, and the carts had deep stock.

| Commit | Carts/s, shards a cell | Own carts that the other cells placed meanwhile | The dead cell's callers stalled for | The standing order | Round trip p50, p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| `c219b367` | 36,000, 4 | 99.8% | 0.4 s | Promoted after 9 s | 1.8, 10 |
| `e0c2434d` | 150,000, 6 | 98.1% and 99.4%, over 39 s | 0.4 s | Plain keys stalled for 11.0 s | 3.6, 30 |
| `9b1bafee` | **300,000,** 4 | **93% and 79%,** over 44 s, and up to 37 s late | 1.1 s | **Held back: no room** | 2.7, 17 |

So the targets for a lost cell hold at half the peak, and were missed at the peak, which has not been run again. The books balanced each time, though at the peak we did not wait for the closing `inventory check`. That took minutes for 11 million carts.
At half the peak, the share fell as time went on, to 79% in one cell's last 3 s. We suppose that items ran short while a third of their stock was in closed shards. That failover dropped 29 plain orders of a load of 1,000 writes/s, as it may.
Recorded clients lost 5 appends within 0.1 s, and salvage listed all five.

At the peak, each shard's loop was full at about 26,000 carts/s, and most nodes idled. A cell does not prefer its own callers' carts. The forecast also counted the dead cell's carts twice, which is fixed, but neighbours that refuse load still hold the order back.

## The flash item
`--carts --hot --shards 4` in three cells sold exactly its stock every time.

| Commit | Callers | Units | While stock was plentiful | Over the whole sale | Why |
| --- | --- | --- | --- | --- | --- |
| `c219b367` | 12,000 | 3,000,000 | 220,000/s | 78,000/s | The last units waited for the shards' standbys, which were over 5 s behind. |
| `9b1bafee` | 36,000 | 9,000,000 | 520,000/s | 224,000/s | The same, for the last 2%. |
| `e0c2434d` | 36,000 | 9,000,000 | 650,000/s | **583,000/s** | **The target is met,** on 56 cores. p50 was 33 ms and p99 828 ms, beside a round trip of 2.9 and 28 ms. |

## What to do next
- Streams: they fall behind from 600,000 writes/s, and over 1% of acknowledgments then state an unknown lag.
- Overloaded loops cause about 50 elections a minute in the fleet, and the flash sale 177 in 15 s, with no fault.
- The most wanted item alone gets 63,000 writes and as many reads a second at full rate, which is about all that one loop can do here.
- Blocking callers cost 45 to 60 µs of CPU for a write and a read, so the load needs about two thirds as many cores as the nodes.
