# The event log said that a failed backup was done

- Bug: operations-7
- Status: fixed
- What happened: `cellstone events` showed `backup create` as `done` for a backup that had failed and left no file.
- Test: `TestTheEventLogSaysDoneOnlyOfWhatIsDone` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review paused a cell, let a backup time out, and read the event log.

## The cause

An event's outcome was that of one admin call. For a backup that call only announces the beginning, and nothing followed it.

## The fix

A call that only begins some work now ends as `accepted`. That covers backups and restores, the drain of a node or a cell, failbacks, and the
requests about jobs and loans. A backup that is whole and synced adds the event `backup created`, as a restore already added `backup restored`.
If that last call fails, the backup still exits 0, and says that the log may lack the event.

## The tests

The test cancels one backup, finishes another, and asks for a drain that cannot end. Only the second backup may be `done`.
`TestOnlyAWholeBackupIsReportedAsCreated` in `internal/multicell/backup` checks the calls.

## The cost

The log has a new outcome, so a script that looked for `done` after those requests must look for `accepted`. No event marks the end of a drain or a failback.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
