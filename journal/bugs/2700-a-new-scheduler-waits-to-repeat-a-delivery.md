# A new scheduler waits for the standby to repeat a delivery

- Bug: review-2700
- Status: fixed in [5386](5386-any-scheduler-repeats-a-delivery.md)
- What happened: In the scheduler's test world, a lost task was sent to a cell that had just been cut off. The home's standby then fell ten minutes behind, the home's scheduler died, and the cut healed. The task had not run again 30 s after the fault.
- Test: `TestALostTaskWhoseDeliveryFailedIsSentAgainByTheNextScheduler` in `internal/jobs/scheduler`
- Found by a random generator: no

This breaks P13. We found it by reading the code while fixing [review-2440](2440-a-new-scheduler-cannot-take-a-lost-task-back.md), and that fix did not cause it. Nothing is lost, and no task runs twice.

## The cause

A task that may have been sent cannot be taken back, so it can only be sent again. A repeat needs no new wait for the standby, but a scheduler knows only in its memory which parcel the standby has (`carrier.sent`).
A successor therefore waits again. The standby must have kept up until the task was sent, and have fallen behind before the repeat.

From reading the code, the same wait follows without a new scheduler if the shard has other news for the same receiver by then, because the repeat and the news share a parcel.

## What could be done

The task's record could say with which revision of its job it was sent. Any scheduler could then repeat just that, in a parcel of its own, while the news waits. That is safe, because parcels may already be repeated and reordered.
It has not been tried.
