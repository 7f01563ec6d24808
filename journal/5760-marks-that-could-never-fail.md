# Six marks could never fail

An independent review of the tests found six marks that were both `Soak` and `ByChance`. CI skipped them, and the soak test only logged their results.

| Bug | Its test now | What makes it show | Runs | In CI |
| --- | --- | --- | --- | --- |
| suspects-10 | `TestStoryASpanServesThoughTheDirectoryDiesWhileItMoves` | The directory loses power at the instant at which the home stores the freeze. The script that it replaces raced a log line. | 100 of 100 seeds | Yes |
| review-1893 | `TestAFloodedNodeWithFastCoresCompletesWhatItCouldBefore` | The model of `admission`, with four times the speed. See below. | Exact: 62%, where 85% is due | Yes |
| review-1045 | `TestStoryAStreamAdvancesOnASaturatedLinkThoughItsReceiverMoves` | The story moves the receiver itself. The old one waited for a node to turn sick, took a minute, and fell short by only 2% in one seed. | 100 of 100 seeds | No |
| | `TestStoryAStreamOfManyRangesAdvancesOnASaturatedLink`, the old one | Seeds come close to the limit, with smaller ranges too. So all of six must now pass, in each scene. | 2 of 2 seeds alone | No |
| review-1500 | `TestStoryANeighborKeepsItsTrafficAsABackfillBeginsBehindAFlood` | The simulated log can now have a rate. The first pulls are held back, as in [the trace](bugs/1500-an-heirs-streams-starve-its-standby.md#a-third-attempt-which-was-not-kept) of a real run. | 100 of 100 seeds: 70% to 76%, where 90% is due | No |
| review-2501 | The same story | It needed no change: its queues hold 12 s, and a lease lasts 8. It now takes the run's seed. | 8 of 8 seeds | No |
| load-5 | The same script, **still `ByChance`** | See below. | | No |

The drill of review-1500 has lost `ByChance` too, because its disks' rate keeps the backfills from ending in time. It failed in each run that 1500 records, and we did not run it again.
The drill's test of review-1893 stays `ByChance`, beside the model's. We had deleted it, and a second reader objected that a fix could then satisfy the model alone.

## review-1893 has a cause in the model

[1893](bugs/1893-an-overloaded-cell-completes-too-little.md) noted that the misses come with a high capacity. Below its capacity, a range's habit gives it batches of 40 ms of its rate. A flood takes the habit, and a patient window grows only to about 256.
With rounds of 20 to 40 ms, that caps a range near 25,000 writes a second. The model's node completed 26,483 of a capacity of 42,842. We have not shown that the real misses have this cause.
A larger window is a change of tuning that only a quiet machine can judge, so the bug stays marked, as do review-1045 and load-5, which need speed work.

## review-1500: a fourth attempt, which failed

The story makes the fault repeatable, so we tried smaller segments again. The second scene has no limit on bytes, but each write to the log takes 20 to 40 ms, and it has twice the flood. Each figure is from two seeds.

| Segments during a backfill | Slow disks: kept | Standby after | Slow rounds: kept | Standby after |
| --- | --- | --- | --- | --- |
| Up to 4 MiB, as now | 71% | 10 s | 99% | 5 to 6 s |
| 128 KiB | 98% to 99% | 17 s | 99% | Not in 30 s |
| From 128 KiB, halved while slow and crowded, and otherwise doubled | 80% to 83% | 9 s | 99% | Not in 30 s |

Small segments cure the first scene. But a receiver sees only that a segment was slow, and not whether its size was why. Where it was not, they hold a span without a standby, and would delay the other standbys of the stream too.
That risks writes to spare some refusals, so we kept neither. A next attempt should measure the time that a segment takes for each byte.

## review-2501: no further attempt

[Two attempts](bugs/2501-a-long-link-that-narrows-can-cost-a-lease.md) failed, and we built no third. The bytes that delay the renewal are asked for before the link narrows. Only a smaller window on a healthy link, or a longer lease, would help, and each costs more than the bug.

## load-5

We made no reliable test. [Its errors are untraced](bugs/1087-some-replicas-got-no-filter.md), so we know of no scene to set, and the simulation has neither filters on the disk nor a cost for rebuilding them.
A higher load would show refusals on any machine, but those of plain overload, which no fix of this bug could end. We ran the script twice on two cores, to see whether it always shows there.
Neither run gave a verdict before we stopped it after eight minutes.
