# Jobs moved to an empty standby

- Found by: `TestHastyOperatorSeeds`, on seed 910220 of 4013f4c7
- Test: `TestStoryJobsDoNotMoveToAStandbyThatHasGoneBackToBeforeItsBackfill`

**How it showed.** Both cells of a span of jobs were restored. The home still had a job, and knew that it had gone back. With no command, the span moved to its standby, which was empty, and the home's copy was erased.

**Cause.** The standby's copy was younger than its cell's disks. So it started again as if it were new, and reported no damage, which was all that [the rescue](885-jobs-that-a-restored-home-lost.md) asked. A failover already checked for this.

**Fix.** A copy becomes the standby only once its backfill has ended. So one that reports an unfinished backfill has gone back, and counts as damaged. The jobs stay closed in their home until `cell adopt`, which names their span.

**Cost.** After two such restores the span needs a command, where it opened by itself with no jobs.
