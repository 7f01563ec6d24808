# The event loop serves its sockets

## The problem

With [paced rounds](3300-paced-rounds.md), 30 nodes still used 6 cores for 20,000 writes a second. Each frame woke a reading goroutine, the loop, and a writing goroutine, and each of those woke a thread or two.

## The options

| Option | Verdict |
| --- | --- |
| Run each connection's reader as a coroutine of the loop | An earlier trial did. But readers wait for frame memory, for permits and for slow clients, and any such wait would stop the node. |
| Rewrite the readers as state machines | Not built. Every memory limit would be written twice. |
| **The loop does only what cannot wait, and leaves the rest to the goroutine** | Chosen. [The architecture](../docs/concepts/architecture.md#the-path-of-one-write) has the division. The limits stay where they were. |

Clients are still decoded on their own goroutines, which costs a leader about three wake-ups a tick. It keeps decoding off the loop, and lets rows be read ahead within the same tick.
Injected network faults keep working, because a link with a rule takes nothing from `TryWrite`. TLS records that a socket does not take stay in the connection, and its next write sends them first.

## How the loop sleeps

These are three runs each of three nodes at 8,000 writes a second, on four cores of a busy machine.

| The loop | Cores |
| --- | --- |
| Always parks as a goroutine | 0.58; 0.58; 0.51 |
| Parks if it has started a sync, and otherwise keeps its thread | 0.65; 0.51; 0.50 |
| **Yields to the sync, and then keeps its thread** | 0.58; 0.42; 0.45 |

The first version (`0564395e`) did not yield. Go then slept before it stole the sync's goroutine, and preempted the loop every 20 ms. It made a lone caller 0.07 ms slower.

## Quiet timers

The CPU probe took 3% of a paced node, besides its wake-ups. It now samples quickly only after it has seen a wait. `drill sick-node` then moved a throttled node's leaderships in 0.43 to 0.54 s, where the target is 1 s.
That run, on a busy machine, missed two other targets: 1.05 s for a lossy link, and a p99 of 47 ms against 28 after the throttling.
Heartbeats go up to 10 ms early if a round is sending frames. The transport's pings are as frequent as before, because they decide how soon a lossy link is hedged. They no longer wake its supervisor.

## Figures

These are all three runs on a quiet 32-core machine, of `go run -C bench . --systems cellstone --modes blocking --items 200000 --nodes N --rate R`. Every answer was right.
Thirty nodes had 12 cores, and three had 8. The two ran side by side on one disk, each with 6 cores for its load. Runs lasted 3 to 18 s, so none shows a rate held for a minute.
Both columns have paced rounds, and one leader for each copyset.

| Case | Before (`4683a59c`) | With only the sockets |
| --- | --- | --- |
| 30 nodes, 80,000/s: writes per core-second | 9,970; 10,751; 10,977 | 16,661; 18,576; 17,771 |
| Its p99, ms | 19.8; 19.1; 18.7 | 20.0; 17.7; 18.0 |
| 30 nodes, 20,000/s: cores | 6.02; 5.80; 6.14 | 3.49; 3.41; 3.48 |
| 3 nodes, offered 100,000/s: writes per core-second | 23,967; 27,243; 28,175 | 27,836; 29,913; 27,897 |
| Its p99, ms. No run held the rate. | 1,843; 762; 1,278 | 479; 627; 201 |
| One caller: median, ms | 0.90; 0.99; 1.01 | 0.96; 1.06; 1.09 |

A later set of runs, of 3 to 12 s, took one change at a time out of `5e3460ee`. That commit also has a cheaper store. Without pacing, a crowded node still uses a tick.

| Case | Released (`4cc6361b`) | Without pacing | Without yielding and quiet timers | `5e3460ee` | Target |
| --- | --- | --- | --- | --- | --- |
| 30 nodes, 80,000/s: writes per core-second | 7,227; 6,909; 7,021 | | | 20,367; 18,138; 18,626 | 25,000, at 150,000/s |
| Its p99, ms | 860; 29; 27 | | | 17.9; 17.8; 17.3 | 20 |
| 30 nodes, 20,000/s: cores | | 9.00; 9.31; 9.24 | 3.49; 3.60; 3.55 | 3.00; 3.35; 3.18 | 2.5 |
| 3 nodes, 40,000/s: cores | 3.88; 2.94; 2.93 | 2.12; 2.17; 2.22 | 1.36; 1.31; 1.37 | 1.26; 1.42; 1.35 | |
| Its p99, ms | 110; 11; 14 | 132; 196; 209 | 118; 230; 186 | **147; 185; 173** | 20 |
| 3 nodes, offered 100,000/s: writes per core-second | | | | 35,005; 33,299; 32,240 | 50,000 |
| Its p99, ms | | | | **247; 1,499; 518** | 20 |
| One caller: median, ms | 0.94; 1.14; 1.06 | | | 0.98; 1.00; 0.94 | No worse |

**The p99 of three nodes is far worse than the released version's, in the first 7 s of a load.** It is as bad without pacing. We suspect that the table starts with one leader, and is split under this load. That is not yet tested.

## What is left

A node still has about 19 context switches in each round. Of its CPU at a low rate, Go's scheduler takes about a fifth, the log's write and sync a sixth, and socket calls and the loop's sleep another fifth.
A sync through io_uring would avoid most of the scheduler's part, but must learn the injected faults and the disk reserve. A longer tick would cut all three in proportion, at the price of the median.
We did not build a thread that sleeps for syncs as the loop does. From the runtime's source, we expect that Go would take its processor away in the middle of syncs, and then poll for milliseconds.

The bursts that set p99 on three nodes are not explained. In 16 s of execution traces at 70,000 writes a second, p99 reached 344 ms, but no iteration of a loop took over 43 ms.
The longest waits within one were 17 ms for the collector and 11 ms for the store's lock. So the loop is not what stalls. The disk and the generator remain suspects, and both were shared in that run.

## The host's two parts

`multiraft.nodeState` now has the clock, peers, outbox, fitness and leases, and `Host` the ranges. There is still one loop in a process. A second would need a lock or a published copy of that state, and a log of its own.
