# With a stream 3 s behind, no waiting write and no job ever succeeded

- Bug: suspects-14
- Status: fixed
- What happened: With a delay of 1 s each way, `put --wait-remote` in a busy range and `job run` failed, whatever their timeout.
- Test: `TestStoryAWriteWaitsForAStandbyThatIsFarBehindABusyRange` in `internal/lab/sim`
- Found by a random generator: no

**Cause.** An attempt is answered within 2 s. Its retry waited for the range's latest entry, which in a busy range is always new. The
scheduler did the same one level up: each attempt, and each retry of a submission, made a new write and waited for that.

**Fix.** A leader remembers which entry each waiting write needs (`replica/awaited.go`). It notes that when the write is evaluated, and
forgets it when the same ID takes effect anew, so the entry is never earlier than the write. A new leader begins with its latest entry, once.

The scheduler's waiting write has a request ID, and is kept for the job. A repeated request that changes nothing waits for that same write
(`scheduler/seal.go`). Scaling a service to the count that it has is now no change. A longer patience alone would only have moved the
limit to 6 s. `TestStoryAJobIsAcceptedWhileItsStandbyIsFarBehind` shows this part.

**Cost.** A leader holds up to 65,536 such notes for each range, and each waiting write of the scheduler leaves a dedup record. A handoff
of tasks between job shards still has 4 s, after which queued tasks stay where they are, and news of a job waits for the lag to fall.

## Review

An independent review read the cases of an ID that is used again, a new leader, a split and a change of standby, and found none in which a write
is confirmed before its standby has it. Nor did it find an order of submit, stop and scale that takes over a write from before the job's last change.
It found that a deposed scheduler could take one over ([1240](1240-a-deposed-scheduler-and-an-earlier-seal.md)), and that the 4 s of a handoff
break P13 ([1242](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md)).
