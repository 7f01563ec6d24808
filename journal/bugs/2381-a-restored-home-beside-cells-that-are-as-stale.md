# A restored home accepts jobs if all the cells that it knows are as stale

- Bug: review-2381
- Status: fixed
- What happened: A restored home reached only its former standby, which had been cut off and replaced. The replacement was in a cell that the restored map called failed. The home accepted a job, which was dropped when the span moved to the replacement.
- Test: `TestStoryAHomeRestoredBesideAllTheCellsThatItKnowsLosesNoJob` and the later stories of `restoredalone_test.go` in `internal/lab/sim`, and `replay_test.go` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## The cause

This is what is left of [2380](2380-a-restored-home-accepted-jobs-alone.md). A home verifies its map with the directory, or with every other cell that it knows to be active. Here none of those cells has heard of the later standby.

There are two more ways, and stories have since shown both. The directory may have been restored to the same time as the home. Or only the voters of the metadata range may have been restored, while another node of the cell
has run on, cut off from them since the disks were copied, and so remembers that very map as verified.

## The first attempts

The first fix of 2380 covered only spans with no standby, and any former standby then lost the job. Asking all the other cells narrowed the bug to this case.

No refusal can close it and keep P20. The home sees exactly what it would see after a plain restart with the directory down, and every active cell that it knows agrees with it.
A fix must either stop jobs in that case too, which still leaves the restored directory, or keep the old home's copy and submit its jobs again at the new home.

## The fix

The cell keeps the requests, and not the copy. Its copy cannot tell a job that is new from one that the real home has since stopped and forgotten.

A map is *confirmed* once the directory has answered the present span manager, and the ranges of jobs have the roles that the map gives them (`Envoy.Confirmed`).
The directory must also have heard every cell in its era, but that is waited for only 5 minutes. A request that is accepted earlier is *provisional*.
After the standby has it, and before it is acknowledged, the scheduler stores it in the metadata range, which no move drops (`scheduler/provisional.go`).
Once the map is confirmed, the scheduler replays it at the job's home, and deletes it when that home's standby has it. Nobody has to detect the restore.

A replay must not bring back a job that was stopped, or undo a later request (`engine/replay.go`):

- A job shard keeps a receipt for the provisional requests that it has had. So after a plain restart or a failover a replay does nothing, even if the job has been forgotten.
- A job has the times of its last submission or stop, and of its last scaling. Of two requests that contradict each other, the later holds.
- A submission that was followed by a stop is replayed as a stopped job, and starts no task.
- A submission that meets another unfinished job of its name is kept, logged, and tried again.
- A replay waits until the old home's own tasks have ended. A job that is created again is announced to the shards that were likely to get its first tasks, which then end them.

## The tests

The first story lost its mark and is otherwise unchanged. Four more cover stops, a restart before the replay, later requests at an heir, a node that ran on, and a restored directory.
Each loses its job without the fix. No real processes were used, and no story passes a provisional job's tasks to another cell.

## The cost

It was not measured. A provisional request takes one more write and one more read, and room in the metadata range until it is replayed. That applies for a moment after each election of that
range's leader, and for as long as the directory is down after one. Every request now writes its job's row, even if it changes nothing. Nothing more is refused.
The rows of jobs gain optional fields, and schedulers gain the method `replay`.

Until the replay, the real home does not know the job. A task that had finished at the restored cell runs again, which P12 allows. The order of two histories rests on the cell time.
A shard keeps 32 receipts. A submission that is older than a dropped one, and whose job is unknown, is logged as an error and is not replayed.
[2600](2600-jobs-of-a-restored-home-that-are-not-replayed.md) has the losses that remain. Since [2743](2743-a-failed-home-beside-its-restored-heir-loses-jobs.md), a lapsed lease can withdraw a confirmation.

## Review

An independent review found three bugs that this fix brought. A replayed job ran beside its first tasks in the former standby ([2800](2800-a-replayed-job-ran-beside-its-first-tasks.md), fixed), and still does in a cell that was not
failed over ([2802](2802-a-replayed-job-runs-beside-tasks-in-a-sound-cell.md)). The stored requests have no limit ([2801](2801-provisional-requests-pile-up.md)). The lost job was worse than any of them.

With no restore, no replay took effect. The review ran these, all without real processes:

- 60 random histories of elections, moves, failovers and clock steps of a minute, while maps lost and regained their confirmation (`TestAReplayChangesNothingThroughFaultsAndClockSteps`).
- 40 elections with a request after each, clocks that went back, and a job that was then forgotten. Nothing was revived. But all 40 requests were logged as too old, though 32 had receipts, because each replay's receipt pushes out the next one.
- A job file of nearly 64 KiB, and its repeat, scaling and stop on exhausted disks, with the directory down. All were accepted.

It only read the reuse of seals in `commit`, the standalone cell, which stores no request, and the rights in a stored request, which has a token's hash and never the token. It found nothing there.

One story powers the third cell off to avoid a "storm of messages". A trace shows no runaway. A leader that is asked to serve without a lease hands over every 2 s, in case only its own node lacks one, and its node asks for a brief
at most every 20 ms. The briefs of the isolated cell stayed at about 73 a second. The simulation's limit counts all of a process's turns, so a few minutes of that reach it.
