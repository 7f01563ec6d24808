# The stall at 200,000 writes a second, and an overload that fed itself

- Date: 2027-01-10. Status: current.
- Trials: `aafa6e14`, on the branch `rows-flat`, with the switches named below. Its `scripts/checkout-profile` prints when each stall began.

## The problem
With no fault, three nodes offered 200,000 writes a second sometimes refused calls for the rest of the run, and the benchmark [reported stalls of up to 1.4 s](6500-own-ids-in-sorted-runs.md#what-each-change-gains).

## The stall comes after the load
Four more overloaded runs reported 0.7 to 1.5 s. In the one whose timings we read, no turn of a loop took over 100 ms, no commit over 200 and no sync over 20.
A run of 60 s then had stalls of 1,982, 1,168 and 1,147 ms, **which began at 63.7, 61.9 and 62.0 s.** Its eight longest all began after the load had ended.

By then only refused writes are left. The client lets each back off for up to a second, so a range has writes due, and answers none because it is sent none. The benchmark counts that as a stall. We left the measure as it is, and described this in its README.

## The overload fed itself
The busiest loop is about 90% busy at this rate, so a hiccup can make a queue stand. The node then [stopped reading ahead](270-admission.md), to save CPU for what it would not refuse.
But half of the machine's cores were idle, and the loop now searched Pebble and the filters itself. The store's lookups became about a quarter of the loop's time, and it could no longer carry a load that it had carried before.

A node now stops reading ahead only if its processors are over 85% busy, or it has no reading of them. That share was not tuned.

| 200,000/s for 25 s, once each | Errors | p99, ms | Cores withheld |
| --- | --- | --- | --- |
| Before | 229,753 | 1,860 | 8.5% |
| The new rule (`CS_AHEAD`) | 0 | 73 | 4% |
| The same, with huge pages and `CS_WARM` | 0 | 47 | 8.6% |

Six earlier runs without it, all under a profiler, had 0.4 to 1.7 million errors in four, and none in two.

The two commits then took turns on 12 quiet cores, with `scripts/checkout-performance --rate 220000 --ids own --duration 18s`. Every answer was right.

| | Errors | p99, ms | Writes per core-second |
| --- | --- | --- | --- |
| Before, `e760db7e` | 1,066,896; 0; 0 | 6,292; 25; 35 | 34,548; 37,232; 37,375 |
| After, `8fc3384c` | 0; 0; 0 | 30; 44; 30 | 35,640; 35,406; 35,864 |

In all, 6 of 10 runs collapsed before, and none of 5 after. Only three pairs took turns, and those alone do not prove it.
**The runs after cost 4% more than those before that did not collapse.** The rule acts only while a queue stands, so we cannot explain that.

## What lost
Each ran at once with its control, twice, at 90,000 writes a second, while the host withheld 10 to 33%.

| | Writes per core-second | Verdict |
| --- | --- | --- |
| The control | 24,264; 28,497 | |
| Huge pages for Go's heap and for malloc (`CS_HUGE`, `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 25,160; 29,578 | 4%, so **not proven.** Page faults fell from 330,000 to 9,000. It would loosen `--memory`, and a fault could wait for the kernel to compact memory. |
| Collapsing resident memory into huge pages in the background (`CS_GATHER`) | 21,563; 28,352 | No gain, and far more refusals |
| Prefetching each request before the loop takes it (`CS_WARM`) | Not measured alone | At most 1% by the profile, so left out |

## Wrong guesses
We suspected the collector, the log's trimming, and syncs. A collection took under 10 ms, about every 2 s.

## What remains
**200,000 writes a second is still not held within 20 ms.** `drill overload --only five-times --nodes 3` passed once with the new rule, on four cores of a busy machine, but completed 83% of the capacity where the target is 85%. It had no control, and has not run with cores to spare, which is where the rule acts.
