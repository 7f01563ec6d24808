# Any scheduler repeats a delivery

- Bug: review-2700
- Found by: reading the code. [2700](2700-a-new-scheduler-waits-to-repeat-a-delivery.md) tells how it showed, and its cause.
- Test: `TestALostTaskWhoseDeliveryFailedIsSentAgainByTheNextScheduler` in `internal/jobs/scheduler`, which is no longer marked

The write that removes a lost task's `unsent` mark now stores a `sent` mark, with the revision of its job and the last epoch that went with it. While a handoff waits for the standby,
the carrier repeats just the marked tasks whose jobs still have that revision. A repeat says nothing that the standby did not already have, so unlike `unsent`, the mark stays true after a failover or a restore.

It costs a new optional field, and no further write. A task whose job has changed since it was sent goes with that change, which has to reach the standby before it is accepted.
