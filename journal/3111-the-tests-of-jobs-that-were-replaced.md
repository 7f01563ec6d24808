# The tests of jobs that were replaced

[3110](3110-a-job-shard-waits-after-a-cold-start.md) has a cold cell refuse what these tests required it to do. No seed, limit or load of any other test was changed. In every story, the simulation also checks that no task runs twice at once.

## Stories, in `internal/lab/sim`

| The old story | Its replacement | Why, and what is still checked |
| --- | --- | --- |
| `TestStoryTheRequestsThatAStaleHomeAcceptedAreReplayed` | `TestStoryAStaleHomeRefusesEveryChangeToJobsAndNoneTakesEffect` | It required a restored, cut-off home to accept a run and a stop. In the same scene, the home must now refuse a run, a scaling and a stop, before and after a restart. None may take effect, and the job must then run and stop at the real home. |
| `TestStoryAReplayUndoesNoLaterRequestAtTheRealHome` | `TestStoryAStaleHomeUndoesNoRequestAtTheRealHome` | Likewise, after a failover. The real home's later requests must hold, as before. The job that only the stale home was offered must not exist. |
| `TestStoryAReplayedJobTakesOverTheTasksThatWerePassedOn` | `TestStoryAJobThatAStaleHomeRefusedRunsOnlyOnceItsRealHomeHasIt` | Likewise, for six tasks spread over cells. None may run while refused. All must then run within 30 s, stay running, and end with their job. |
| `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryAndARestart`, and the soak story `...OfManyBackfills` | The same names | Their scene required the cut-off home to write to its span of jobs. It must now write nothing, and refuse a job, before and after its restart. The accepted job must survive, as before. |
| `TestStoryAHomeWithAnUnverifiedMapRerunsAndKeepsItsTasks` | `TestStoryAColdHomeThatIsCutOffStartsNoTaskUntilItIsReconnected` | It required a cold cell that reaches nobody to run tasks, which is one of P13's double faults. No task may start for a minute. Once the cell reaches the directory, the task must run within 30 s, and stay running. |
| `TestStoryARestoredDirectoryLosesNoJobToAStandbyThatWasReplaced` | The same name | Only one cell answers its failovers, so they now say that the others have stopped. Its checks are the same. |
| `TestStoryAProvisionalRequestIsAcceptedOnExhaustedDisks` | `TestStoryACellThatRestartedWithoutTheDirectoryChangesJobsOnExhaustedDisks` | Only the name, since no request is provisional. |
| `TestStoryAFailoverToARestoredStandbySaysThatJobsMayBeLost` | Not replaced | It failed with the first trials, and passes unchanged, in five seeds of five. |

The two stories of review-2600, `TestStoryAJobOutlivesTheStaleHomeThatAcceptedIt` and `TestStoryAHomeRestoredWithTheDirectoryLosesNoJobToAStandbyThatReturnsLate`, have lost their marks. They require the stale home to refuse the job for as long as it is offered, and the real home to take it.
Those of review-2861 and 2862, in `lostgoingback_test.go`, have only lost their marks.

## Tests in `internal/jobs/scheduler`

| The old test | Its replacement | Why |
| --- | --- | --- |
| `TestProvisionalRequestsForOneJobDoNotPileUp` (review-2801) | `TestStoryRequestsDoNotPileUpInTheMetadataRangeWhileTheDirectoryIsDown` | The same 200 repeats, which must now leave no row at all. |
| `TestAReplayedJobWaitsForItsFirstTasksInShardsThatHaveNotMoved` (review-2802) | `TestAReplayedJobKeepsItsFirstTasksInShardsThatHaveNotMoved` | The request is now one that the last release left behind. The tasks in other cells must not even restart. |
| The rest of `provisional_test.go` | The new tests in that file | They made provisional requests by submitting to an unconfirmed cell, which nothing does now. The new ones write the rows as the last release did. The engine's `replay_test.go` is kept. |
| `TestASchedulerDoesNotTakeBackATaskThatWasSentAfterItsRecordWasCopied`, and `TestANodeThatOutlivesARestoreDoesNotVouchForAnUnsentMark` | The same names | A restore or a trust in the test's world now raises the range's count of reopenings, as a real one does. The case of an older scheduler that sends a task without removing its mark is gone, because the upgrade stops the fleet and so raises the count. A case with a second scheduler takes its place. |
