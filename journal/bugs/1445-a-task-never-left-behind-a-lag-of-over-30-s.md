# A task never left a cell whose standby was over 30 s behind

- Bug: review-1445
- Status: fixed
- What happened: With the stream of jobs 40 s behind, a lost task had not run again after 160 s, although another cell had room.
- Test: `TestALostTaskLeavesInTheEndThoughTheLagOutlastsTheFirstWait` in `internal/jobs/scheduler`
- Found by a random generator: no

An independent review of [1242](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md) found this.

**Cause.** A sender takes its tasks back after 30 s, and was meant to wait twice as long the next time. The carrier held that wait, and a carrier ends
when nothing is owed. If the other cell already knew of the job, a recall left nothing owed, so every attempt began again with 30 s.

**Fix.** The job shard counts the waits that it has given up (`file.overdueSeals`), until a parcel is sealed within 4 s again.

**Cost.** After a long lag, the next parcel may wait for longer before it is recalled without a reason. A recall for room at home, or for a silent standby, still comes after 4 s.

## Review

An independent review saw the test fail without the fix, and found no fault by reading. The count cannot overflow the wait, because each step needs a whole wait to pass.
A new leader begins again at 30 s, so leaders that change more often than the lag still delay a task. That belongs to review-1242.
