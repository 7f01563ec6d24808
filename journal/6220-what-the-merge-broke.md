# What the merge broke

## The problem

[The merge](6100-one-product-again.md) passed its tests, but only the fault scripts of lost data and wrong answers had been played on it. It had also dropped tests, and changed others after they failed.
Somebody who had not written it checked all three, on 26e3e1b0.

## The fault scripts

Each was played once, three at a time on five busy cores.

| Groups | Scripts | Passed | Known issues of 8defe093 too | Could not set their scenes | New |
| --- | --- | --- | --- | --- | --- |
| Lost data, wrong answers | 52 | 50 | | leads-1, fleet-3 | |
| Outages, security, jobs, false reports | 64 | 58 | records-6, records-12 | core-4, core-5, callers-4 | core-2 |

**core-2 had come back.** New nodes left a full cell refusing writes for over two minutes. A move off a full disk began at once only if it evened the table out ([5124](bugs/5124-replicas-never-left-a-full-disk.md)),
and a table now starts with one range, which no move evens out. So each move waited for `--dead-after`, which a new controller counts afresh. The story of the first fix had seven ranges, and three of them
refused writes meanwhile, which its transcript had accepted. A range that refuses writes now moves at once, and the script passes after 58 s. We kept the wait for a range with one full disk, which often frees itself.

The five other scripts rested on the old number of ranges, or on the old example.

| Script | Replacement | On 8ccf7e51 |
| --- | --- | --- |
| leads-1, fleet-3 | `TestAStandbyForgetsAnOwnIDWithItsHome`, in the soak test. It also fails if the id's next use is refused. | Both scenes fail. |
| core-4, core-5 | `TestACellOutlivesADiskThatReadsBadly`, in the soak test, with the same loads and limits | Both scenes fail. |
| callers-4 | `TestAClientThatHasOnlyDialedOutlastsItsSeed` already stops a real node between the dial and the first call. | Not run |

## Four tests that had failed

| Test | Cause | Now |
| --- | --- | --- |
| `TestStoryAStandbyWithAFullBacklogOpensItsColdHome` | Its range split, so the receiver never filled, and the story waited for its scene. The splits do end. | The merge brought a fix ([3451](3451-nodes-of-the-home-watch-quiet-ranges.md)). 120 seeds pass, and without that line 2 of 16 hang. |
| `TestStoryABackfillFinishesUnderSteadyWritesWithLittleMemory` | It fails on 4 of 24 seeds of 8defe093, whose backfill is gone. We did not trace that code. | 100 seeds pass. |
| `TestStoryAStandbysRangeThatGoesBackToBeingAHomeLosesNoOrder` | The story moved ranges to the last three free nodes, of which two can share a domain. Seed 29 of 8defe093 shows it. | It takes a node of each domain. 100 new seeds pass. |
| `TestWorkOfManyRequestsStaysWithItsTable` | Its 18 nodes starve on two cores, and `table drop` was rightly refused with `no_directory`. | It repeats only that refusal. |

The last test then failed in another way, and this was **a bug in the client.** An export that began after a drop and a create ended with `unknown_table`. A pinned call gave up if its table changed while an attempt
was open, and an interrupted attempt stays open. So old routes and one interruption were enough. Such a call now goes on, and only a late answer to an earlier attempt is set aside.
The failure had no trace, so the match with `TestWorkThatBeginsAfterATableIsReplacedUsesTheNewOne` is by its message.

## The 28 tests of 8defe093 that are gone

| Tests | Their place |
| --- | --- |
| 14 of the store's filters | [3401](3401-filters-that-survive-a-restart.md) names the replacements of ten. Four were about a file and a scan that no longer exist. |
| 5 of the old backfill's pages | [3450](3450-a-backfill-by-the-standbys-own-leaders.md) names those of four. A receiver no longer holds the fifth's pages. |
| 2 of a backfill's least pace, from an overloaded home and across a long link | Their replacement checked only a formula, though both bugs had been in what became of its result. **Brought back** as `TestStoryABackfillFromAFarAndOverloadedHomeOvertakesItsSpansWrites`. |
| 2 of landmarks and receipts | `TestTheLandmarksAndReceiptsOfAnyNumberOfRangesOutlastTheirReceiver` |
| `TestACrowdedNodeGathersEvenAFew` | `TestACrowdedNodePacesEvenOneCaller`, `TestANodeIsCrowdedOnceAFollowerRefusesClients` |
| `TestStoryAShardGetsItsDroppedCartsBackFromASalvage` | `TestStoryAShardReopensByItselfWithItsDroppedCarts` |
| `TestUnknownJobsStartFirstAndThenTheLongest` | `TestUnknownJobsStartFirstAndThenTheQuickOnes` |
| `TestARetirementDoesNotWaitForTheAdoptionThatMustFollowIt` | `TestAFailoverThatNeedsAnAdoptionSaysSoAtOnce`. The command now exits with 4 there. |
| `TestStoryAHomeRestoredWithItsStandbyRunsNoTaskThatASilentCellHas` | It was marked as failing. `TestATaskRunsTwiceIfItsHomeIsRestoredWithItsStandbyBesideASilentCell` demands the same failure, which is now an assumption. |

The new story first had rows of 64 KiB, and reached only 213 KiB/s of 320. We guessed that two seconds of buffer were too few for the link, and a larger one gave 217. A page is at least one row, so by its trace
answers overshoot the buffer, and the window closes while they are written. With rows of 4 KiB it reaches its pace on 100 seeds, and half of it if pages ignore the least pace.

## Tests that were changed after they had failed

| Change | Verdict |
| --- | --- |
| The drills' checker, for a failover to a cold standby | **Eased.** It no longer held the loss to `--max-loss`, as the product does. It does again. |
| The ending of `TestHastyOperatorSeeds` | **Eased.** It restarted every cell before the recovery, which could cure a fleet that was stuck. Those runs now recover and are checked first. |
| The stories of cold standbys | As strict as the new promise: they demand the refusal, and then the lag and the cut-off. That of the saved map demands neither figure, since its newcomer has no cut-off. |
| `…ThoughItsAnswersAreReordered` | As strict. It asks 3 s later, with the same deadline. |
| The released fixtures' day passes with the nodes stopped | As strict. The same keys must be gone. |
| The images' tests | Stricter. A path through a link now stays inside the image and is no error, but the whiteout aims at a real file outside, and an opaque marker does too. |

## Stories with watches and workers

The 454 stories that had only the plain setting were played on seeds 2 to 4, which have the other three, and none failed. The soak test now plays every story on four seeds in a row. Letting a story's name choose its setting would cost CI nothing either,
but it would change the run of three stories in four, some of which must catch a planted bug.

## The length of CI

These are the runner's own estimates, in minutes, from the recorded costs. No full run was made.

| | Full pace | 0.8 | 0.65 |
| --- | --- | --- | --- |
| Before | 30.0 | 39.3 | 48.6 |
| **A later job takes the cores that a large one cannot use** | 28.8 | 36.9 | 44.6 |
| That, with jobs in the order of their cores times their seconds | 28.0 | 37.3 | 44.8 |
| No core is ever unused | 27.1 | 33.8 | 41.6 |

Drills reserve 19,450 of the 28,600 core-seconds with real clocks, so little else matters. We left three steps:

- A share of 0.60 on a quiet host needs three full runs first.
- The cheapest job with a planted program takes 27 CPU seconds with its drill. So those builds and the Debian package's are at most 600, or half a minute.
- The store's tests have real timeouts of 10 and 30 s, and a job at idle priority can wait for minutes.

## What remains

- With rows of 64 KiB and a round trip of 800 ms, a backfill from an overloaded home reaches 2.7 times its span's pace, and not four.
- The scripts and the stories were played on 26e3e1b0, and not on what has landed since.
