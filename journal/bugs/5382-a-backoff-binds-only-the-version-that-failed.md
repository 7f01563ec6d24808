# A backoff binds only the version that failed

- Bug: public-7
- Found by: a trial of faults that other systems' users have reported
- Test: `TestABackoffBindsOnlyTheVersionThatFailed` in `internal/jobs/scheduler`

A corrected job, or an update, stayed queued beside an idle node for up to a minute.

One field held both the backoff and the wait for old permits. The second must outlive the job, so the first did too. The backoff now has a field of its own,
which counts only while the task would run the version that failed. The count of failures in a row also starts again with a new version. It has no cost.
