# A replayed job ran beside its first tasks

- Bug: review-2800
- Status: fixed
- What happened: A restored home accepted a job, and passed some of its tasks to its former standby. About 6 s after both were reconnected, the replay started one of those tasks at the real home, while its first instance was still stopping. That breaks P11.
- Test: `TestStoryAReplayedJobTakesOverTheTasksThatWerePassedOn` in `internal/lab/sim`
- Found by a random generator: no

## The cause

The fix of [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md) brought this bug. A replay waited for the restored cell's own tasks, but not for those in other cells.
The former standby's job shards had been failed over long before, so their real home had no wait left, and had never heard of those tasks.

## The fix

A scheduler replays nothing until its map has been confirmed for `replayDelay`, which is 23 s. By then the span leases that it gave to a former standby have run out, and so have the leases of the tasks that ran under them.
Without the fix the story failed at seeds 1, 2 and 3, and passed at seed 4. With it, all four pass.

## The cost

A replay comes up to 25 s later than it did. The real home does not know the job for that much longer, and the job is lost if the restored cell is destroyed meanwhile ([2600](2600-jobs-of-a-restored-home-that-are-not-replayed.md)).
Without a restore, only the deletion of the stored requests is delayed.

The wait does not help if the tasks went to a job shard that has not moved. That is [2802](2802-a-replayed-job-runs-beside-tasks-in-a-sound-cell.md).

A second reader went through this change and the bound of [2801](2801-provisional-requests-pile-up.md), ran nothing, and found no fault.
