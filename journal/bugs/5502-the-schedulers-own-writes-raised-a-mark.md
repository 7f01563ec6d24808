# The scheduler's own writes raised a mark

**Bug:** cold-3, found by an independent test of cold starts.

**How it showed.** A cell was restored by mistake, and its newer disks were put back. Its jobs were then closed with `went_back`, although nobody had submitted any.

**Cause.** The old disks lacked nothing of the jobs, so those opened. The scheduler claims each shard with a write, and stores the rest of its wait every second. Those writes raised
the [mark](../5300-a-restored-home-with-no-follower-to-ask.md) above the newer disks.

| Option | Why it won or lost |
| --- | --- |
| Keep the jobs closed while any home of the cell is below a mark. | It would stop services that have lost nothing. |
| Store no marks of jobs meanwhile. | A job that was accepted on the old disks could then be dropped in silence. |
| Count only the rows of jobs. | The scheduler rewrites those too, as when a task starts on another node. |
| **Count only seals.** | Chosen. A shard writes one before it confirms anything to a client or another shard, so disks that have the last seal have all that was promised. |

**Test.** `TestStoryOnlyAConfirmedChangeMarksTheJobs`. It also checks that disks which lack an accepted job are still closed.

**Cost.** One comparison for each change. A restore that loses only the news that a task ended is not noticed, so that task runs again, as P12 allows.

**A story that passed by luck.** `TestStoryAHomeRestoredWithItsStandbyRecoversAJobThatRunsInAnotherCell` then failed on its seed. It had failed on three of the first eight seeds before this change too.
It raced the job's mark: if that reached the directory, the jobs rightly stayed closed. It now has one case with the marks held back, and one that waits for them and adopts the cells.
