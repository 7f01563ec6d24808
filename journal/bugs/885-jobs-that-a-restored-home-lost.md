# A restored home lost accepted jobs that its standby had

- Bug: review-885
- Status: fixed
- What happened: after a home was restored from old disks, the standby that had its accepted jobs was deleted, with only a line in the log.
- Test: `TestStoryAJobOutlivesARestoreOfItsHome` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. A job was accepted, its home was restored, and the job was then unknown.

## The cause

A standby that is ahead of its home is kept for a salvage. A salvage cannot list jobs, so a standby of jobs was given up.

## The fix

For jobs the standby is always the better copy. A job is accepted only once the standby has it, and a standby that is ahead confirms nothing more.
So the directory freezes the span, and makes the standby the home once the old home says that it has stopped. This is a move that does not wait for the
backlog, so it needs no operator and no lease to run out.

Two options were not built. A failover of the jobs alone would break the promise that only an operator orders one. Keeping the standby until an operator
acts would refuse jobs for that long.

## The tests

The story fails without the fix. With nine real processes, eight running jobs all outlived a restore of one of their two homes.

## The cost

The span has no standby until it has been backfilled, and refuses new jobs meanwhile. What the restored home wrote since is dropped, so a task may
run again. A span's record has one more field.

## Review

An independent review disturbed the restored fleet in the simulation, 0, 2 and 4 s after the restore. It restarted the directory, the home or the standby,
drained either cell, or failed the home over. The job outlived all 18 cases. No real processes were used.
