# A rollback restored the wrong release, and a change stopped the tasks that were serving

- Bugs: tasks-4, tasks-17, user-2, tasks-13
- Status: fixed
- Found by: independent tests of jobs, and of a new shop's first week
- Tests: in `internal/jobs/scheduler/update_test.go`

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| tasks-4 | After a change of count or priority, `job rollback` brought back the release before. | Only a new template was an update. | The fallback is the whole spec, at every update. | `TestARollbackRestoresTheWholeReleaseBefore` |
| tasks-17 | An automatic rollback went back two releases. | A task that never had room kept an update from ending, and the target was what all tasks had run. | Such a task holds nothing up, and the target is the last proven release. | `TestATaskThatNeverHadRoomDoesNotKeepAnUpdateFromEnding`, `TestARollbackPassesOverOnlyAReleaseThatWasNeverProven` |
| user-2 | A bad release with a lower count stopped four of six tasks for good. | The count applied at once, and was not restored. | It applies at the update's end. | `TestALowerCountWaitsForTheEndOfItsUpdate` |
| tasks-13 | A scaling, rollback or update during a surge left no healthy task. | Extra tasks were known by their place after the count. | They keep their indices and versions while others are out of service. | `TestAChangeDuringASurgeKeepsTheTasksThatStandIn` |

Scaling down during an update with no surge had the same effect, if it kept just the task that was being replaced. It now leaves a stand-in too.
[Entry 9300](../9300-a-release-is-the-whole-spec.md) has the options and the cost.

## What an independent test of the fix found

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| fix-21, which the fix caused | A rollback to more and larger tasks, with no room, stopped every task whatever `update.parallel` said. | The tasks that it brought back were excused as stranded. They were excused already, so the credit went to those that it had stopped. | The credit is gone. | `TestARollbackThatFindsNoRoomStopsOnlyAsManyAsAnUpdateWould` |
| fix-24 | Raising the count of an update at its canary, from 2 to 3, stopped five of the old release's eight tasks. | Any change of the count ended the leftover tasks. | Only a `job scale` that does not grow the service does. | `TestAnotherCountAtACanaryLeavesTheOldTasksRunning` |
| fix-25, which the fix caused | An update that was scaled down to fit waited for ever for the room of its own stand-in. | Only leftover tasks gave way. | Stand-ins do too, if the update has no surge and another task serves. | `TestAnUpdateThatIsScaledDownToFitEnds` |
