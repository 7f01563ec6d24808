# An independent review of the tests that were replaced

Those who made [a cold party wait](3000-what-has-lost-its-memory-waits.md) also replaced the tests that demanded the opposite. A replacement must be as strict, and somebody else must confirm that.
This review read the whole diff of every test, checker, drill and golden story since `4cc6361b`, and not only the authors' lists. It found no new bug in the product, and one old bug that had lost its mark too early.

## Weaker, and now made strict

| Test | What it let through | Now |
| --- | --- | --- |
| `TestALongLoadOfCountersIsNotRefused` (review-1185) | It was unchanged, but it sends lines of text, and [the fix](bugs/3133-dating-commands-on-a-full-socket.md) goes by just that. An encoded file is still partly refused, and so is a client that ignores held replies. The known issue had named both. | It has three cases. The encoded one is marked, and the known issue is back. |
| The end of every run in which a cell went back | The simulated operator adopted any cell, so a home that was closed for no reason would have been reopened unnoticed. Only the generators guarded against that. | A run fails if a cell that has lost nothing is adopted, unless the directory was restored. |
| `TestAdoptionInFleetSeeds` | After seed 3 failed, it stopped comparing any of the range's replicas from before the adoption. The failure was the observer's: it held a term that the adoption gave up against the adopted copy. | Only that comparison is excused. Replicas of one trust epoch must agree. |
| The first invariant of the [model](3093-a-model-of-restarts-and-restores.md) | It excused the latest home in any earlier epoch, even if another cell had been the home in between. | It excuses only epochs that adoptions began. CI's searches still hold. |
| `TestStoryEverySpanTakesWritesSoonAfterAPowerCut`, and the restart of one range | They allowed 1.5 s, where the aim is a second more than before. | 1.16 s, or 1.02 s for a rack. The slowest case takes 0.5 s. |
| `TestStoryARestoredHomeSendsNothingToAFormerStandby` | Any key could be listed, as in the old story. We first demanded an empty salvage, and that failed: it lists one kept order, and one as `maybe_deleted`. That is documented for any restored home. | The salvage must say that it is uncertain, state no delete as certain, and list no other key. |
| The stories that share `restoreBothEnds` (review-2920) | Nothing was offered to the home after its restart, which was the bug, or after the link was cut. | It must refuse then too. Here and beside a former standby, no salvage may list what was refused. |
| `...WhenItHadNoStandbyLosesNoChangeToJobs`, `...KeepsOrListsItsDeletes`, and the two stories of a job beside a former standby | They were unchanged, and checked a change only if it was accepted. So they had come to check almost nothing. | They require the refusal, and that nothing changed. |
| The stories of review-2600, and two beside them | They did not check that the refused job was absent before submitting it again. | They do. |
| `TestStoryAFailoverOfEverythingDoesNotJoinAPartialOne` | Any refusal passed, and there are now more reasons for one. | It must be `failover_in_progress`. |
| `...WroteWithItsClocksBehindTheCutoff` | Its replacement checks only a refusal. But a restored home that has lost no write reopens, and can still write behind the cut-off. | `TestStoryASalvageListsWhatAReopenedHomeWroteWithItsClocksBehindTheCutoff` requires the exact list again. |
| `TestAReplayChangesNothingThroughFaultsAndClockSteps` | It was deleted, though the replay remains as a migration, and nothing else ran it under faults. | `TestProvisionalRequestsTakeEffectOnceThroughFaultsAndClockSteps`. |
| `stillHeldEmpty`, a migration | It had no test. | `TestACopyThatFormat6HeldAgainIsFreedAndReported`. |
| `TestBadTransactionFiles` | One case had been changed, and not added to. | It has both. |

## As strict

| Replacements | Why |
| --- | --- |
| All the others in [3002](3002-stories-that-demanded-service-from-a-cold-range.md) | A get, a put and a delete must each be refused, and take no effect. Every run ends by requiring a write to each span. |
| All in [3070](3070-a-home-that-is-behind-stays-closed.md) | A refusal and an adoption come before the old checks, which are kept. Where only the leader now restarts, a restart of the cell had served only to get a new leader. |
| All in [3092](3092-stories-of-a-restored-directory.md), and the golden stories | The wait is asserted before the vouch. The golden stories differ only in times, in logged events and in `others-stopped`. The three stories of review-2821 that are left to the soak test were so before. |
| All the others in [3111](3111-the-tests-of-jobs-that-were-replaced.md) | The engine's test of dropped receipts covers the deleted test of many elections. The replay now keeps one page in memory, so the test of a pile has no limit left to check. |
| All in [3020](3020-only-an-operator-chooses-a-learners-copy.md) | They add `--adopt`, and keep the check of the history. `Ledger.GiveUp` and `site.forked` serve only new stories that make two histories on purpose, and those require the other history in a checkpoint. `TestRivalSeeds` accepts either copy only if the learner stopped, and then checks that copy in full. |
| `TestReplicasAgreeAfterATrustThatALearnerOutlives`, `giveUpAMajority` | They run `cell adopt`, and check the same. |
| `TestStoryAStandbyThatPartlyWentBackToBeingAHomeCanStillTakeOver` | Its scene also destroyed every copy of a range of streams, by accident. The new scene keeps one, and still fails at `4cc6361b` with the symptom of review-2521. |
| The drills `split-brain/heir-restarts` and `backlog/dead-link` | Each restarts a cell whose link to one of its standbys is cut, which is a listed double fault. Only the spans with that standby are excused. They must take no write, and then all. The faults and the load are the same, and so are the checks of lag and loss. |
| The checkers of histories, and the replay of the released client | They now compare a failed condition's value, which they ignored. The replay still compares whole answers. |
| The standby in `TestTheStoreAndEvaluatorAgreeWithAMap` | It now acknowledges only what it was sent. That is stricter: 288 of its 713 pulls trim the backlog, where 3 of 726 did. |
| `writers_test.go`, `verified_test.go`, `strays_test.go` | Their code is gone. What reads its stored data has tests. |

No seed, load or limit was loosened anywhere else.

## The test runner

Of the 2,030 tests that the old script started, the runner lists all but the 31 that were removed or renamed. It also lists every test in the source. The race detector, the tags and the seeds are the same for each old package. The limit of an hour is now
for each test, and no longer for each package.

A scratch package tried to pass falsely in ten ways: it exited with 0, was killed, panicked in a cleanup, raced, failed in a fuzz seed, and failed in separate and lone jobs with odd or changing names. Each failed the run.

## The breaks in the changelog

Each was checked against the documents, help texts and examples of `4cc6361b`. None of those uses a ttl of zero, a node's setting of zero, an empty flag, a small size without a unit, or `--env` with commas. The zeros that they do allow, such as a `priority` or a service's `count`, still work.

A gRPC add of 0 with a bound did follow the documents. We left it refused: it cannot be told from an amount that was left out, which commits an order with no stock, and it fails with a clear error. The changelog had said that all gRPC and JSON programs go on working, and now points to the exceptions.

## What was not done

The check of needless adoptions has passed in over 100 stories, and in 30 seeds of the three generators that take a fleet's disks back, but not yet in every story. The soak's larger searches have not run with the narrower invariant. The drills were only read.
