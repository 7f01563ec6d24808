# A job starts although the late run that it waited for has failed

- Bug: after-1, which the fix of tasks-5 has left
- Status: open, and marked
- Found by: an independent test of that fix
- Test: `after-1-job-runs-after-a-late-run-that-failed.py` in `internal/lab/knownbug/reproduce`

With `overlap: wait`, a run outlasts its next time. A job with no schedule is then submitted, and waits for that run. The run fails, the next one replaces it and succeeds, and the job starts.

`outcomeSince` finds the run that a job waits for by its scheduled time, which is right for a job with a schedule. One without needs the run that was under way when it was submitted,
and a past run does not record when it began. The fix is to record that, behind a protocol. It has not been tried.
