# A job starts although the late run that it waited for has failed

- Bug: after-1, which the fix of tasks-5 has left
- Status: fixed
- Found by: an independent test of that fix
- Tests: `TestAJobFailsWithTheLateRunThatWasUnderWayAtItsSubmission` and `TestAChangedScheduleAnswersByItsLastRun` in `internal/jobs/scheduler`

With `overlap: wait`, a run outlasts its next time. A job with no schedule is then submitted, and waits for that run. The run fails, the next one replaces it and succeeds, and the job starts.

`outcomeSince` finds the run that a job waits for by its scheduled time, which is right for a job with a schedule. One without needs the run that was under way when it was submitted,
and a past run does not record when it began. The first idea was to record that, but it compares two cells' clocks.
A submission asks about each job that it waits for anyway, so it now stores which run it found. That is one field, behind protocol 15.

The same test suspected that running a schedule's file again holds up its dependents, and it did: the new row had no outcome until its next time, which for a nightly job is a day later.
A schedule that takes the place of a live one now answers by the runs of that one.

A later reading found one more way: a run that outlasted 50 of its times left the history as it ended. The last run that ran is now always kept (`TestAJobFailsWithARunThatOutlastedMoreTimesThanTheHistoryHas`).
