# Refusing only when doing less would help

## The problem

A range could have three batches undecided, and the node shrank its batches whenever most rounds took 20 ms more than twice the quickest. A slow disk, link or host makes rounds late too, and then calls for more work in flight.
So leaders refused while their cores idled, and refusing kept itself going: [festival-1, surge-1 and surge-7](bugs/8101-slow-rounds-were-taken-for-overload.md). In a model, 410 of 1,080 loads that fitted were not served whole 2 s after a change.

## The options

| Option | Model's failures, of 1,080 | Why not |
| --- | --- | --- |
| Shrink only when the event loop is full | 63 of 810 | A full follower or disk then gives a p99 of 1.1 s. |
| Keep the steered window, and shrink only for delay that a probe removed | 7 | It must refuse before it may grow. A flood of a slow resource waited 1.9 s, and a greedy table's neighbors kept 91%. |
| Halve the window, and keep that if rounds shorten | Not built | Among N leaders on one follower, halving one window shortens rounds by 1/2N. Each would then double its own. |
| Learn the base when the window has collapsed | Not built | Each leader would take the others' queue for its base. |
| **A window of rate times horizon** | **0** | Chosen. |

The first two rows are an independent design's. We kept its probe, and its batches beyond the third at a spacing of 10 ms.

## The rule

A range may have undecided what the node's busiest range finishes in a *horizon*. By Little's law a round then cannot last much longer than the horizon, whatever is full, and while rounds are shorter the window holds nothing back.
The rate comes from each round, so a new leader or a split's new side needs no history.

The horizon is 500 ms unless there is evidence that less would do:

- **The event loop never waits, between short turns.** The horizon falls toward the base.
- **The node sheds.** The horizon is 80 ms, or twice a base that all full nodes probe for at the same cell time. If the rate then falls by a quarter, it doubles.
- **No processor of the machine is idle.** The horizon is 100 ms, or 40 ms while the node sheds.

Each lane of a queue is shed only if it stands itself. A range whose load has not jumped may wait for half of its callers' time, and for 3 s at most, before it stands.

## What failed, in order

| We tried or guessed | What showed it | The change, and its own gain |
| --- | --- | --- |
| The best recent round gives the rate. | In the drill that was 2 to 4 times the true rate. | A full node uses the mean, and stays full through a lull. The flood's p99 fell from 786 to 197 ms, and it completed 42,000 writes/s in place of 26,000 (one run each). |
| The base is the usual round before the overload. | A creeping overload raised it without end: p99 2.4 s in the model. | It is the least of the last second or two, and capped. |
| Probe again whenever rounds are late. | Stalls caused a probe in each 500 ms, and cost a tenth of the throughput. | Probes are 4 s apart, and a fallen rate doubles the horizon. |
| A batch of 20 ms of work is enough. | On 90 nodes, turns took 30 to 100 ms, because loops waited for cores. A range begins one batch in a turn, so its rate decayed from 55,000 calls/s to 8,000. Our model had no turns. | Batches and windows grow with the turn, and a busy loop with long turns is no evidence. |
| Any refusal shows that a node is full. | In that run, one expired call of a hasty caller had a queue of 15,000 refused. | Only shedding does. |
| What suits a loop that waits for a core suits a machine with none to spare. | Fifteen drills on a quiet machine: a greedy table's neighbors kept **5 to 70%**, against 77 to 99% before. One drill at half that capacity had shown 98%. | The third kind of evidence. |

The horizons for a saturated machine come from `drill overload --cores 2 --capacity 48000`, six runs each. The first run of each was on a slower host.

| Shedding, not shedding, longest turn (ms) | Five times: % completed | A greedy table's neighbors: % kept |
| --- | --- | --- |
| 20, 60, 0; no patience | 63, 96 to 119 | 59, 84 to 99 |
| 20, 150, 0 | 72, 100 to 125 | 90, 78 to 98 |
| 40, 100, 5; no patience | 87, 114 to 134 | 27, 83 to 99 |
| **40, 100, 5** | 88, 115 to 140 | 39, 95 to 99.5 |
| 70, 150, 5 | 67, 119 to 160 | 42, 76 to 99 |

The build with those switches is commit `4fc77d08`.

## The valves

Own traffic now suffers at twice its usual delay, with no cap of 40 ms. A delay that 2 s of closing has not cured becomes the usual one.
A standby's valve closes only from the second review with refusals, to no less than two fifths of what the node serves, and doubles in each review once the node has recovered. On 90 nodes it then no longer limited the streams.

## The result

**A greedy table's neighbors fare worse than before on saturated cores, so review-1893 stays open.** These are `drill overload --cores 2 --capacity 48000`, in turn on a quiet machine. Both builds have the client's new window.

| Figure (target) | Before | After |
| --- | --- | --- |
| Five times: % completed (85), nine runs | 83 to 146 | 114 to 143 |
| A greedy table's neighbors: % kept (95), nine runs | 90 to 99.5, median 99 | **60 to 97, median 81** |
| A hot item's neighbors: % kept (95), three runs | 99 to 99.8 | **94** to 99.4 |
| A rude flood: ms of p99, three runs | 221 to 426 | 721 to 1,376 |
| `blocking-overload`, one client: % completed (85), three runs | **53 to 83** | **66 to 83** |

So the 98% that commit f43c55dd claims, from the six runs above, did not hold. That commit also capped the turn only while the node sheds, which those runs had not tried.
In 30 more runs of that scene alone, on a slower host, the neighbors' median was 74% as it is, 82% with the cap always on and no patience for a jump, and 75% if steady ranges also kept an open window. Each had a run under 20%. We kept neither; they are commit 14e1622f.

We think that the first second does the harm, but have not traced it. A flood looks like the start of a sale, and so gets an open window, patience and a long queue until a reading shows the machine to be saturated, up to 500 ms later. The neighbors' backlog then drains slowly.

At 1,200,000 writes/s on 90 nodes, two runs of 60 s with no fault had no errors, with this and the other changes to the client, rounds and streams. One on slower machines was not served whole.

In the model, all of 500 new seeds are served whole within 2 s. An earlier build failed one of 600 others, whose rounds vary at random up to 285 ms. With rounds of 60 ms a flooded node completes 90% of its capacity, where it completed 15%.

## The cost

- An overload begins with more delay. When a follower or disk is what is full, the model's p99 in the first 3 s is 410 to 680 ms, against 216. After that it is about 100 ms as before, or 200 ms for a very slow one.
- A steady range that slowly outgrows its node waits up to a second before anything is refused.
- A leader that dies can have 64 batches or 4 MiB in doubt, and its followers hold that much. A queue may hold 131,072 requests, within the same limit on memory.
- A full node pauses for two rounds in every 4 s.
- The package is larger, and has more constants. We had hoped for fewer.
