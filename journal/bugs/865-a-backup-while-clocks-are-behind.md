# A backup stated early expiries while its cell's clocks were behind

- Bug: review-865
- Status: fixed
- What happened: With most of a cell's clocks a day behind, a backup dated every expiry a day early, so a restore would have left out live keys.
- Test: `TestABackupHasTrueExpiriesWhileItsCellsClocksAreBehind` in `internal/storage/eval`
- Found by a random generator: no

## How it showed

The fix in [820](820-dated-expiries-after-clocks-were-ahead.md) caused this, and named it as a limit. An independent review confirmed it with the test above.

## The cause

A range cannot tell a time of its own that is ahead from a cell time that is behind. It subtracted the difference in both cases.

## The fix

Each read of a backup carries the time of the machine that takes it. The range subtracts only the lead that both clocks see, as it does for a standby.

If that machine's clock is ahead, less is subtracted, and keys last longer. Expiries are still early if that clock is behind together with the cell's, because
no clock is then left to ask.

## The tests

The test above fails without the fix.

## The cost

A backup's step has one more field.

## Review

An independent review read the change, for each way in which the cell's clocks and the backup's can be wrong. It found no early expiry beyond the limit above.
