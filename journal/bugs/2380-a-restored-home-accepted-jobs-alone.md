# A restored home accepted jobs alone, and they were dropped

- Bug: review-2380
- Status: fixed
- What happened: A home was restored to disks from a time when its spans of jobs had no standby, and was cut off. It accepted jobs. When it was reconnected, the spans moved to their later standbys, and those jobs were silently lost.
- Test: `TestStoryAHomeRestoredToWhenItHadNoStandbyLosesNoChangeToJobs` and `TestStoryAHomeRestoredBesideAFormerStandbyLosesNoJob` in `internal/lab/sim`, and `verified_test.go` in `internal/multicell/spanmanager`
- Found by a random generator: no

## How it showed

An independent review ran it with real processes, and lost 17 of 17 such jobs in each of two runs. In the simulation, stops and scalings were undone in the same way.

## The cause

[885](885-jobs-that-a-restored-home-lost.md) moves a span of jobs to a standby that is ahead of its home. It assumes that the restored home has accepted nothing, because that standby confirms nothing more.
But the restored map need not name that standby. With no standby in it, the home needed no lease and no confirmation. With a former standby that had been cut off all along, it got both.

## The fix

A cell cannot tell a restore from a restart. So its scheduler refuses to submit, stop or scale a job, with `unprotected`, until the span manager has verified its map (`spanmanager/verified.go`).

- An answer from the directory verifies it for every span, also when another cell relays that answer.
- Answers from all the other cells that have not been failed over verify it for the spans that have a standby. So a cell can still restart while the directory is down.
- Each node keeps in memory which map was verified, and tells the next span manager. So elections and rolling restarts need no other cell. That memory does not count after a `node trust` of the metadata range.

Until then, a span with no standby also acknowledges no tasks that another cell passes to it.

Two options were not built. To merge the two histories would cost no availability, but both may have a job of the same name, and tasks that they have passed to other cells.
To wait for the directory in every case would stop a cell's jobs whenever it restarts while the directory is down. [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md) is what that choice left open.
The same restore also lost writes to tables; see [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md).

## The tests

Both stories fail without the refusal. Two more show that jobs are still accepted after elections and after a restart without the directory.
In the review's scene with real processes, the restored home now refuses every job, and none is lost.

The stories of [2101](2101-a-restored-home-took-its-standby-for-a-former-one.md) had the restored home accept a job alone, only to move its range's clock, and never looked for that job.
They now require the refusal, and check that the scheduler's own writes have moved the clock past the standby's.

## The cost

It was not measured. After a restart of all its nodes, a cell that cannot reach the directory refuses changes to jobs:

- in a span with no standby, until the directory is back. That includes every span of a fleet with one cell;
- in any other span, until it has reached each other active or draining cell once. P20 had needed only the standby.

The same holds if the metadata range's leader dies just after it has stored a new map, before any node has asked for that map. Tables, running tasks, status, and a cell that stands alone are not affected.
A brief and its request have one more field, which is part of version 10 of the wire protocol.

## Review

An independent review saw both stories fail without the refusal. It ran 30 new seeds each of `TestFleetJobSeeds`, `TestRecoverySeeds` and `TestGoingBackSeeds`, and the command's three tests of jobs and tasks on real nodes. All passed.
The drills `cell-jobs` and `task-failover` were stopped unfinished after six minutes on a busy machine, so they have no verdict.

It added three stories, which pass. A home with an unverified map runs its tasks again and keeps them. A rolling restart without the directory refuses no job. A trust of the metadata range does not inherit a verification from the nodes that ran on.

It confirmed the cost of an election. A cut-off home with no standby refused jobs if its leader died 50 or 300 ms after a change of the map, and accepted them if it died after 1.2 s. The documents now say so.
The exception to P20 is a real loss of availability. It is justified, because such a cell cannot tell a restart from a restore, and it refuses plainly where it used to lose jobs.

The changed stories of 2101 are as strict. With the count of revisions put back into `returningFollowers`, all three that use `writeAndRestartAlone` lose the job.
The review of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md) found more.
