# A restored home forgets a remote lease

> **Superseded** by [3110](../3110-a-job-shard-waits-after-a-cold-start.md).

- Bug: review-2862
- Status: fixed, by [3110](../3110-a-job-shard-waits-after-a-cold-start.md). [3111](../3111-the-tests-of-jobs-that-were-replaced.md) names its tests now.
- What happened: In the simulation, a cell ran three lost tasks on remote leases, and was restored from disks that lacked those leases. A task started again 5 s after the restore, while its remote lease still ran.
- Test: `TestStoryARestoredHomeStartsNoTaskThatStillRunsOnARemoteLease` in `internal/lab/sim`
- Found by a random generator: no

This breaks P11, for the same reason as [review-2861](2861-a-restored-home-runs-a-task-that-it-had-passed-on.md). The code before the fix of [2440](2440-a-new-scheduler-cannot-take-a-lost-task-back.md) does the same.
The story failed in all five seeds that were run.

## The cause

A new scheduler waits out the leases that its records have. A restore ends the tasks on the cell's own machines, but not those on a host in another cell, which run on for up to 12 s.
The restored records say that those tasks are queued, so nothing makes them wait. In the story, the home passes them on. The trials for 2440 saw it hand the whole span over, with its word that no task still ran.
Either needs a restore that takes less than those 12 s.

## What could be done

After all its nodes have restarted, a cell of a fleet could wait out one lease before it starts, passes on or releases any lost task. That would delay such tasks by 14 s after every power cut. It has not been tried.
