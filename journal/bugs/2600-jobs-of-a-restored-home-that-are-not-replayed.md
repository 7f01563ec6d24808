# Some jobs that a restored home accepted are never replayed

> **Superseded** by [3110](../3110-a-job-shard-waits-after-a-cold-start.md).

- Bug: review-2600
- Status: fixed, by [3110](../3110-a-job-shard-waits-after-a-cold-start.md). [3111](../3111-the-tests-of-jobs-that-were-replaced.md) names its tests now.
- What happened: A restored home accepted a job beside a former standby. The job was lost when that home was destroyed before it reached the directory. It was also lost when the directory had been restored too, and the real standby returned after more than 5 minutes.
- Test: `TestStoryAJobOutlivesTheStaleHomeThatAcceptedIt` and `TestStoryAHomeRestoredWithTheDirectoryLosesNoJobToAStandbyThatReturnsLate` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what is left of [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md), whose fix keeps a request in the home's metadata range until the directory has confirmed the map.

Only that cell keeps the request. The former standby has the job too, but its copy is dropped without being read.

A directory that was restored to the same time confirms the stale map. The home waits 5 minutes for the cells that this directory has not heard, and then deletes its requests.
By reading, it does not wait at all for a cell that was added after the disks were copied, since no map names that cell.

## The attempt

The fix of 2381 was built and run against both cases. With no wait for unheard cells, it lost the job even if the real standby returned within 20 s. With an endless wait it kept that job.
But a cell that is gone for good is never heard, so after one restart of the directory every request would stay in the metadata range forever. The wait was therefore bounded.

Two things are left to try, and neither was built. The former standby could keep the provisional requests too, and replay them. And a home that learns from a later record that it was stale
could keep its copy and derive requests from the times that its jobs now have. That needs a way to tell a new job from one that the real home has forgotten.
