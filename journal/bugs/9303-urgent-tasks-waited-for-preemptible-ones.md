# Urgent tasks waited for preemptible ones, and four smaller bugs of jobs

- Bugs: user-3, known-62, tasks-9, tasks-20, tasks-14, public-31
- Status: fixed
- Found by: independent tests of jobs and of a new shop's first week, and a reading of the project's records
- Tests: in `internal/jobs/scheduler`, but for the last two, which are in `internal/jobs/runner` and `internal/jobs/image`

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| user-3 | Checkout could not grow while its team's preemptible tasks had the quota. | A line that was over its quota only waited. | [Entry 9303](../9303-preempting-for-quota.md) | `TestCheckoutTakesTheQuotaOfItsTeamsPreemptibleTasksInAnyCell` |
| known-62 | A lost batch task waited out a preemptible task's grace of five minutes. | Only checkout cut a grace short, or preempted on a remote lease. | Any lost task does both. | `TestALostTaskDoesNotWaitForAPreemptibleTasksWholeGrace` |
| tasks-9 | An idle service kept its team's whole quota. | It did not shrink while any task was unmeasured. | A task that has had no room since the service got it does not count. | `TestAServiceThatOutgrewItsQuotaShrinksEachTime` |
| tasks-20 | A small preemptible job was refused as `never_fits` during a loan. | A lent node was judged by its present pool. | Its own counts too. | `TestAPreemptibleJobIsAcceptedWhileEveryBatchNodeIsLent` |
| tasks-14 | A secret's file named `.cellstone-ca.pem` made nodes unfit, again and again. | The error of a link was not known to be about a path. | It is, so the job fails. | `TestASecretsFileThatIsInTheWayFailsItsJobAndNotTheNode` |
| public-31 | An image's `/tmp` had no sticky bit. | Only the permissions were copied. | A folder keeps that bit. | The test that marked it |

For tasks-9, to leave out the tasks that have never run was not enough: after a second spike they all have. Status now says `added` of such a task.

The cost is known-62's: a preemptible task gets 10 s in place of its whole grace when it yields to a lost task, and may be stopped although another cell had free room.
A lost preemptible task is still promised no time, and a limited team's lost task must still bid for its quota in another cell.

An independent test found that the fix of user-3 had caused fix-26: a job that could get its quota from a preemptible service, but had no room, held up its team's other tasks for good, though nothing was stopped for it.
Such a line now holds them up only once tasks are being stopped. `TestATaskWithNoRoomToPreemptForHoldsUpNoOtherOfItsTeam` shows that.
