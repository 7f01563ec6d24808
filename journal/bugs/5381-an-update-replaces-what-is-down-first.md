# An update replaces what is down first

- Bug: public-4
- Found by: a trial of faults that other systems' users have reported
- Tests, in `internal/jobs/scheduler`: `TestAnUpdateReplacesWhatIsDownFirst`, `TestBadUpdatesInARowTakeDownOneTask`

An update had replaced task 0 and broken task 1. Running the old file stopped task 0, so the service had no address for 3 s.

## The cause

A submission gave the new template to the first `update.parallel` tasks whatever their health, and a job could record only an index below which tasks were new.

## The fix

A submission replaces no task by itself, unless `update.parallel` covers them all. `Roll`, which has the health of the tasks in every cell, takes each step. It gives the new template
first to tasks that are down, which the job lists in `early`, and to a healthy task only while fewer than `update.parallel` are out of service.

- A task with no health check is healthy for a moment between two crashes. So one that has failed counts as down until it has settled, and the least healthy goes first.
- A task whose cell is silent counts as down, but is not replaced out of turn, since it may be serving.
- A task that has never run does not count. Otherwise an update to more and smaller tasks in a full pool would never make room for them (`TestAnUpdateMakesRoomForTasksThatHaveNeverRun`).

Starting every queued task with the newest version needs no list, but each lost machine would then spread a bad update.

## Cost

An update begins up to 250 ms later, and rests for 2 s under a new scheduler. It now waits while `update.parallel` tasks are lost with no room, or are in a silent cell, where it used to go on up to their index.
A job's record has a new optional field. Beyond 2,048 tasks out of turn, an update goes by index.

## What it caused

An independent test of this fix found patience-2, which is open: a lost task with no room holds up an update to smaller tasks.
We kept the fix. If such a task did not count as down, an update to larger tasks could stop one healthy task after another.
