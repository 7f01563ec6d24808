# A span stays closed if the directory dies in mid move, and status denied it

- Bug: suspects-10
- Status: partly fixed
- What happened: 30 s after the directory died during a drain, half of the keys could not be read, and status said that the cells go on without it.
- Test: `TestStatusSaysThatASpanInMidMoveWaitsForTheDirectory` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

An independent review killed all the directory's nodes just after it had frozen a span.

## The cause

Only the directory ends a freeze. Status did not look at the spans' phases.

## The fix

While the directory does not answer, status says that keys are out of reach in the home of every frozen or fenced span, and why.

## What is still open

The span stays closed until the directory is back. No data is lost. Three designs were worked through on paper, and none was built, because each risks acknowledged writes to end an
outage that takes the directory's majority within half a second.

- **The home resumes after a timeout.** The directory may have stored the move already. When it returns, the new home opens without the writes that came since.
- **The home finishes the move by itself.** The directory may be only cut off, and may meanwhile call the move off and fail the home over. If the span is moving to a cell other than its
  standby, that gives it two homes. So the standby must be the one that commits, after the home has stored a promise not to resume, and that promise closes the span if the standby then dies.
  The next record, with its stream, would also have to be fixed at the freeze, and the directory would have to accept records that it did not write without beginning a new era.
- **All the copies agree to resume for now.** Each must then hold back the directory's decision when it arrives, until the span has been frozen and drained again. That needs roles between two
  revisions, and closes the span if the old home dies during the second freeze.

The second is the most promising.

## The tests

The test of status fails without the fix. The script `directory-dies-during-a-move.sh` shows the closed span, and is marked as expected to fail.

## The cost

There is none.

## Review

An independent review read the change to status, and found no fault. It did not try to fix the closed span.
