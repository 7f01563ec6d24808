# A repeated restore missed keys that its home had lost

- Bug: review-920
- Status: fixed
- What happened: A restore that was run again exited 0 without a key that it had loaded, after the home went back.
- Test: `TestARepeatedRestoreLoadsAgainWhatItsHomeHasLost` in `internal/multicell/backup`
- Found by a random generator: no

## How it showed

An independent review of [869](869-a-restore-into-a-cell-that-goes-back.md) had a model fleet keep some rows of an earlier try, and lose the others.

## The cause

The restore read back one row of each step, because one log entry stores a step's rows. But a step passes over rows that are stored already. The sample could
be one of those, which survives the loss of the new rows.

## The fix

Rows that one entry stored have one version. A load now reports where the version changes among its rows, and the restore takes a sample from each run.

## The tests

The test above fails without the fix. `TestALoadSaysWhichOfItsRowsWereStoredTogether` in `internal/storage/eval` checks the report.

## The cost

A load's report has one more field, which is absent on a first try.

## Review

An independent review checked this fix by reading only, and ran nothing. It found no fault. Each load takes a new version, and a row that is passed over as expired cannot be a run's sample unless the whole run has expired.

Rows of one version were one entry at the home that first stored them. A copy that was backfilled, and has since become the home, may have got them in several pages. It would have to go back to the middle of
that backfill to lose only some of them, which is to before its epoch.
