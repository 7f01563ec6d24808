# Paced rounds

> **Superseded in part.** [6511](6511-pacing-by-need.md) shortens the tick on a node with time to spare.

## The problem

A node began a round of replication as soon as a request arrived and it had room. So 30 nodes used 9.3 cores for 20,000 writes a second, in entries of 1.6 writes. Any saving bought more rounds, and freed no cores.

## The roofline

These were measured on a virtual machine before this work. Waking a thread costs 35 to 75 µs of CPU, a loopback frame that wakes nobody 8 to 10, and a sync of the log 60 to 190.
A bare round of three threads, three syncs and four frames costs about 450 µs. A write adds about 4 µs, most of it in Pebble. So the floor is 450 µs divided by the writes in a round, plus 4.
Ten copysets with a round every 8 ms have a floor of 32 µs a write at 20,000 writes a second, and of 11 µs at 80,000.

## The decision

`rounds.Pacer` tells the node and the simulation when to take requests. [The architecture](../docs/concepts/architecture.md#the-path-of-one-write) has its rules. The hard part is to know whether a wait will bring more requests.

| Option | Verdict |
| --- | --- |
| A fixed tick above some rate | Not built. Eight blocking callers make as many requests as a leader of a 30-node cell gets, and would fall to 1,000 a second. |
| A wait in proportion to the last batch, as before | To reach 8 ms at 4,000 requests a second it needs 250 µs a request, which caps any few blocking callers at that same rate. Deleted. |
| Look every 2 ms, and stop when nothing has come | Not built. It needs three more wake-ups in each tick. |
| **Look once, in one tick of up to 33** | Chosen. A tick passes if its last quarter brought two requests, and a sixteenth of all. |

The latency that is left is judged by the quickest recent round. The usual round grows when cores are short, and a shorter tick would then make them shorter still.

Blocking callers kept their median. These are single runs on four cores of a very busy machine, so they show only that there is no large loss.

| Callers | Median before, ms | With this and [3301](3301-the-loop-serves-its-sockets.md) | Writes/s before | After |
| --- | --- | --- | --- | --- |
| 8 | 1.56 | 1.41 | 2,545 | 2,140 |
| 64 | 2.9 | 2.35 | 9,594 | 10,422 |
| 500 | 16.1 | 16.1 | 11,087 | 13,237 |

The price is a median of 8 to 10 ms for load that does not wait for its answers, from about 1,000 requests a second at a leader. Blocking callers that share a node with such load wait for the same ticks.

## Ticks in phase

Ticks end at multiples of their length in cell time, so that one sync of a follower can cover several leaders.
With three leaders on three nodes, at 20,000 writes a second on a busy machine, the nodes used 0.82, 0.82 and 0.87 cores in phase, and 0.93, 0.77 and 0.93 out of phase.
So no gain is proven. We kept it because it is one line, and a node with eight peers, which we did not measure, has more to gain.

## Tests

`TestACrowdedNodeGathersEvenAFew` became `TestANodeIsCrowdedOnceAFollowerRefusesClients` and `TestACrowdedNodePacesEvenOneCaller`.
The new story of paced rounds failed at 4 of 12 seeds at first. The simulated loop took a random part of its queue, which the pacer read as requests that had stopped. It now takes all of them at the end of a tick, as the real loop does.
