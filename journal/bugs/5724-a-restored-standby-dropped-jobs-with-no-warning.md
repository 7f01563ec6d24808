# A failover to a restored standby dropped jobs with no warning

> **Superseded** by [6030](../6030-a-standby-that-may-have-gone-back.md).

**Found by** an independent check of the promises against 8ccf7e51, once. A cell was restored while another was down, the second was failed over onto it, and four accepted jobs were gone.
On another seed the failover had been refused. That check did not record whose home the jobs had, and there are two ways.

| The restored cell was | What happened | Now |
| --- | --- | --- |
| their home | The failover of its standby had it adopted unasked. | That is records-1, which [5300](../5300-a-restored-home-with-no-follower-to-ask.md) fixed. It fits the scene best, since nothing was cut, and the directory had seen the standby's later reports. |
| their standby | The directory did not notice the restore. | We found one way in which that could still happen, and fixed it. |

**How the second showed.** In the simulation, the standby was cut off from the directory while it went on copying. It was restored to a moment during that cut, and its home was lost. The failover stated a bound, and said nothing of jobs.

**Cause.** The directory takes a standby for restored if its watermark falls below an earlier report's. It mistrusted that test if its reports began too late, but not if they had a break. A report that another cell relays has no streams.

**Fix.** A relayed report, with no recent direct one, starts the watch again. A standby that then restarts as a whole, and does not hear from its home again, counts as restored.

**Test.** `TestStoryAFailoverSaysThatJobsMayBeLostIfTheRestoredStandbyWasOutOfSight`.

**Cost.** After such a cut, a restart of the standby and the loss of its home, a failover needs `--accept-unknown-loss` even if nothing was restored.

**Left.** A restore that loses only the last second before the home's loss is not noticed. Nor is one to a time when the directory heard neither cell. An independent test (probe-2) showed that one on real processes: 8 of 8 jobs went unnamed.
The directory could doubt every standby that restarts after any silence. A power cut of both cells, from which only the standby returns, would then always need `--accept-unknown-loss`. That came too late to test, so the case has a marked story.
