# An overloaded cell sometimes completes too little

- Bug: review-1893
- Status: partly fixed
- What happened: A cell that was offered five times its capacity completed as little as 54% of that capacity, where the target is 85%.
- Test: `TestAFloodedNodeCompletesWhatItCouldBeforeAlthoughEveryRoundIsLate` in `internal/replication/admission` shows what is fixed; `TestACellOfferedFiveTimesItsCapacityCompletesMostOfThatCapacity` in `internal/lab/drill` is still marked as expected to fail, and runs with `CELLSTONE_SOAK`
- Found by a random generator: no

## How it showed

The check of the promises showed it once, and it then showed in 4 of 10 more runs, three of them at `9fe74d7`. [1891](../1891-what-the-fixes-cost-over-a-minute.md#five-times-the-capacity) has those runs.
No answer was wrong, and the cell recovered each time. The marked test showed it on its first run: 73%, on one core.

## The cause

**Admission kept an overloaded node's batches too small.** The window shrinks while most batches take over 20 ms longer than the quickest, on the assumption that their size makes them late.
The drill's nodes share two full cores, so every step of a round of replication waits for a core. A trace of the gate showed batches of about 60 requests that took 26 to 30 ms. The window therefore stayed at or near its floor of 64.
With three batches undecided, that fixes a range's rate, whatever the node could do. Meanwhile the event loop waited for half of its time, and the door refused bursts while the queue behind it was often empty.

Below its capacity a range does not suffer from this, because its habit allows it larger batches. A flooded range loses its habit. So the same cell completed less under a flood than just before it.

The other suspects were these.

| Suspect | Finding |
| --- | --- |
| The cost of refusing | Small. The clients' connections took 15% of the cell's processor time at its capacity, and 15% at five times that. The Go client refuses about 60% of the flood itself. |
| Work for calls that had expired | Admitted requests waited about 5 ms in their queues, and their deadline is a second. |
| The generator | It has cores of its own, and sent 98% of the load on time or more. |
| The measure of capacity | It contributes; see "What remains". |

## The fix

While a node refuses its own clients, and its event loop has waited for over a quarter of the last second or so, the window is *patient*. A batch may then take 30 ms longer before it counts as late, until the window has reached 256.
The door also lets in two batches, and not one. A node whose event loop is the limit behaves as before, and so does one that refuses nothing of its own. A very slow disk still holds the window at its floor.

In the regression test's model, each round waits 20 to 40 ms. Without the fix, the flooded node completes 50% of its capacity. With it, it completes 114%.

## Measurements

The machine was busy, and a cell's throughput varied by a factor of three from one second to the next. So we built a node that changed its policy every 2 s, flooded a cell of two cores with 110,000 writes a second, and compared the policies within each run.
Each figure is the mean of 6 to 15 such turns, in thousands of writes a second, with the mean p99 in milliseconds.

| Run | As it was | The fix | Other trials |
| --- | --- | --- | --- |
| 1 | 19.6 (133) | | Batches of at least 256: 28.2 (186). Only a wider door: 20.2 (126). Gathering for 16 ms: 23.3 (128). Fewer reads of the sockets: 22.3 (113). The first and third together: 25.0 (192). |
| 2 | 18.9 (127) | | At least 256: 21.2 (238). One batch undecided, three times as large: 24.0 (135), or of 384: 27.5 (179). Two, twice as large: 23.1 (146), or of 192: 22.2 (175). |
| 3 | 19.9 (125) | | Four variants of one larger batch: 22.9 to 24.9 (151 to 174). |
| 4 | 20.4 (134) | | 20 ms of patience with no limit on size: 24.0 (144), and with one larger batch as well: 28.7 (170). 35 ms: 26.6 (176). |
| 5 | 17.3 (155) | 19.3 (197) | With 20 ms of patience: 19.1 (207). |
| 6 | 23.7 (121) | 28.9 (171) | Batches of what a range serves in 30 ms: 29.4 (229), and with more gathering: 29.4 (201). |
| 7, a greedy table | 23.1 (232) | 28.3 (228) | The other table kept 94.8% as it was, and 97.5% with the fix. |

We dropped the single larger batch, because a request then waits a whole round for it. That broke three of the model's limits on delay, and would be worse on slow disks. A higher floor has the same fault.

These are all the runs of the drill itself, on two cores unless they say otherwise.

| Version | Scene | Capacity, writes/s | Share of it completed, % | p99, ms |
| --- | --- | --- | --- | --- |
| As it was | `five-times`, one core | 2,780 | **73** | 655 |
| As it was | `five-times` | 20,582; 17,040; 22,414 | 98; **81**; 107 | 295; 295; 164 |
| The fix | `five-times` | 27,730; 25,349; 21,405 | 168; **76**; 94 | 172; 279; 238 |
| The fix | `five-times`, one core | 1,688; 2,516 | 288; 140 | 590; 623 |
| As it was | `rude`, `hot-item`, `greedy-table` | 20,000, given | 144; 147; 123. The others kept 97.7 and 99.9. | 221; 102; 295 |
| The fix | The same | 20,000, given | 112; 107; **71**. The others kept 96.8 and **75.5**. | 229; 156; 557 |

The last row is why we made run 7. In that run both versions had turns in which the other table kept under 80%, so we put the row down to the machine.

## The cost

During such an overload, what is admitted waits 40 to 50 ms longer at p99. That target, of 100 ms, was already a known miss. Each turn of the event loop has one more addition, and no more readings of a clock.

## What remains

The drill still missed the target in one run of five, so the bug stays open. The fix gains 10 to 20%, and the other trials that had the largest batches gained little more, so the cores now seem to be the limit.

What the cores can do is not steady. Writing out buffers, flushing and compacting took from 2% to 29% of them, in stretches of 2 s. A fixed piece of work took up to a third longer at some times than at others, because of the rest of the machine.
About a third of the cell's time goes on system calls and scheduling that do not shrink with its throughput, so each of these costs more than its share. The drill compares the best 3 s of its search with the mean of a later 10 s, on an older store.
We did not change that, since a lower capacity would be a weaker test.

## Review

An independent review ran `greedy-table` in turn with and without the fix, on a busy machine, with two cores for the cell and `--capacity 20000`. It shared the load's cores with other tests in some runs.

| Version | The others' traffic that was served, % | Median | Mean share of the capacity that was completed, % |
| --- | --- | --- | --- |
| As it was | 99.6, 99.4, **94.9**, 99.7, **92.4**, 97.0, 99.6, 99.8, 98.7 | 99.4 | 124 |
| The fix | 98.1, 99.5, 97.8, 97.8, **84.2**, 99.3, 99.7, 99.4, 96.0, 96.3 | 98.0 | 136 |

Both versions missed the target of 95% now and then, in runs in which the cell as a whole completed little. So the fix was kept. These runs cannot rule out that it costs the others a point or two,
and the two worst runs so far both had it. With one core for the cell, and so far too high a capacity, one run of each gave 34% with the fix and 37% without.

## On a quiet machine

We later ran `cellstone drill overload --only five-times,greedy-table --cores 2` at `73966f1`, before the fix, and at `fa08224a`, after it. Each ran three times, in turn, on a 32-core machine that ran nothing else.

| Figure | Before, in each run | After, in each run |
| --- | --- | --- |
| The capacity that the drill found, writes/s | 33,692; 73,852; 65,180 | 49,235; 59,409; 44,365 |
| Five times that: % of it completed (target 85) | 110; **79**; **56** | 117; 91; 134 |
| A greedy table: % of it completed (85) | 96; **29**; **43** | **67**; **82**; 127 |
| A greedy table: % of the others' traffic that was served (95) | **90**; **38**; **67** | **83**; met; met |

Every run passed its checks of safety and recovery. We kept only the missed figures of the last row. These runs show no cost to the other tables. They do not show how much the fix gains, because the misses come with a high capacity,
and the search happened to find higher ones before the fix. A greedy table still makes the cell miss both targets in some runs, so the bug stays open.
