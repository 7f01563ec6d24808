# Longer waits do not reach a very slow cell in time

- Bug: review-2320
- Status: open

We tried the two limits that [2320](2320-no-task-goes-to-a-cell-that-takes-over-3-s-to-answer.md) leaves, in the scheduler's test world. Each entry has the seconds from the fault to the start, in two runs of 90 s.

| Round trip, and standby | As it is | Questions about room wait 16 s, not 8 | And a host may take 7.25 s, not 5.25 |
| --- | --- | --- | --- |
| 7 s, prompt | 28, 25 | The same | The same |
| 9 s, prompt | Never | 34, 30 | 34, 30 |
| 12 s, prompt | Never | 42, 36 | 42, 36 |
| 6 s, behind | Never | Never | 28, 25, but it started three times |
| 7 s, behind | Never | Never | 30, 26, but it started twice |
| 5 s, behind, and the scheduler dies | 37, 37 | The same | The same |

The slower host is worse than waiting: the task is killed and started again, as 2320 predicted. The longer question turns "never" into "late", and keeps no promise. It also changes the timing of every fleet with a silent cell,
and there was no time left to test that, so we kept neither. It is the one to try first. `TestALostTaskRunsInAnyCellThatAMessageReachesInTime` stays marked.

## The other ways to miss the 30 s

A review of the project's records listed these with it.

| Case | State |
| --- | --- |
| A lost delivery, a slow standby and a new scheduler | Fixed in [5386](5386-any-scheduler-repeats-a-delivery.md). `TestALostTaskWhoseDeliveryFailedIsSentAgainByTheNextScheduler` shows that. |
| Three failures while a range of jobs has other voters | review-1780, which is marked |
| A metadata range with no majority, a lost cell, or a cold start | A shorter wait could run a task twice. P13 says from when the 30 s count. |
| A move stops all of a span's tasks at once | We made no attempt. A new scheduler of the old cell would have to take over the leases of a shard that has left, which is a new design. |
