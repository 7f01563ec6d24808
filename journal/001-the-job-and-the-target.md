# The job and the target

## The problem
"Pool a fleet into one computer" can be built in many ways, and most of them cannot be told apart by a test. We needed
one job to judge every decision by.

## The job
Acknowledge checkout writes durably while machines fail. A checkout is one guarded decrement for each cart line, applied
once however often it is retried, and then one order insert, with a read for each write. Our model user, Lanternmart,
needs 1.2 million such writes a second on 40,000 servers, of which 30 fail each day.

In order:
1. No wrong answer and no lost write.
2. The longest stall that any one range sees when a machine or a rack fails.
3. Writes for each server core-second, at a p99 of 20 ms or less.

## Options for the second measure
| Measure | Why not |
| --- | --- |
| Total throughput during a fault | One dead range in 76 is a dip of 1.3% (*derived*), and all of some items' sales. |
| p99 over a run | A 1 s stall of one range in 76, in a 60 s run, is 0.02% of requests (*derived*). It does not reach p99.9. |
| Time to elect a leader | It leaves out detection, the new leader's catching up, and the client's finding it. |
| **The longest gap in a range's successes, seen by a client** | Chosen. It is what a shopper meets. |

## The bar
From the prototypes, three servers on 12 cores: etcd 3.7 held 10,600 to 21,700 writes/s and stalled for 1.1 to 1.5 s
when its leader was killed or paused, or 210 to 340 ms when tuned. Redis with two replicas held 35,600 to 43,400, and
promises much less.

So: at least twice etcd's rate to begin with, and a stall of at most 150 ms for a kill and 300 ms for silence.
Journal 080 has what we measured.

## What the order has already cost
Putting answers before stalls means that a restarted replica of three waits for *both* its peers (008). Putting stalls
before cost means beats every 50 ms between busy nodes (007).
