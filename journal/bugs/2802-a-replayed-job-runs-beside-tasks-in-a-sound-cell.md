# A replayed job runs beside its first tasks in a cell that was not failed over

> **Superseded** by [3110](../3110-a-job-shard-waits-after-a-cold-start.md).

- Bug: review-2802
- Status: fixed, by [3110](../3110-a-job-shard-waits-after-a-cold-start.md). [3111](../3111-the-tests-of-jobs-that-were-replaced.md) names its tests now.
- What happened: A provisional job's tasks were spread over three cells, and its own job shard then went to a copy that had never had it. The replay started a task that was still running in another cell. That breaks P11.
- Test: `TestAReplayedJobWaitsForItsFirstTasksInShardsThatHaveNotMoved` in `internal/jobs/scheduler`
- Found by a random generator: no

## The cause

A replay ([2381](2381-a-restored-home-beside-cells-that-are-as-stale.md)) creates the job again, and tells the job shards that may have its first tasks. It starts the new tasks at once.
Those shards go on renewing the old ones until they hear of the new job, and then for its grace period.

The test takes the job from its shard by hand. By reading, a real fleet needs a fourth cell for this, which is cut off from the directory together with the restored home and its former standby.
No story has set that scene. Whether the old instance's writes are refused meanwhile was not checked.

## The attempt

The wait of [2800](2800-a-replayed-job-ran-beside-its-first-tasks.md) was built and run against this test, and does not help, since these leases do not run out. No fixed wait can, because the other cell may be out of reach.
The new job would have to hold its tasks back until each of those shards has said that it runs none of the old ones. That needs a new stored state and a new answer to a parcel, and was not built.

The old bug was worse. The job was lost, and by reading nothing would ever have ended those tasks.
