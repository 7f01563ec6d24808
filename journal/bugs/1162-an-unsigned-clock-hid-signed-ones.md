# An unsigned clock hid signed ones

- Bug: review-1162
- Status: fixed
- What happened: a client kept an unsigned clock as its highest, so its writes carried nothing that a range would accept.
- Test: `TestAnUnsignedClockDoesNotDisplaceASignedOne` in `client`
- Found by a random generator: no

## How it showed

An independent review read [the fix for records-K15](1122-a-writer-could-move-a-ranges-clock.md) for a cell that has just been upgraded, and has no secret yet.

## The cause

Such a cell answers with unsigned clocks. If one came from a range that is far ahead, the client preferred it to every lower clock that was signed later. Its writes
to other ranges were then ordered by those ranges' clocks alone, long after the cell had its secret.

## The fix

The client ignores a clock that has no signature.

## The cost

There is none.

## Review

An independent review checked that no range accepts an unsigned clock, so nothing is lost by ignoring one. The test fails when the fix is taken out.
