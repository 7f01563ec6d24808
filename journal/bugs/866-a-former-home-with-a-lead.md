# Expiries were late after a drain and a failback of a cell whose clocks had been ahead

- Bug: review-866
- Status: fixed
- What happened: A range that was two minutes ahead became the standby and then the home again, and its keys expired two minutes late.
- Test: `TestStoryExpiriesSurviveADrainOfACellWhoseClocksWereAhead` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review asked in which ways two copies of a row can differ since [820](820-dated-expiries-after-clocks-were-ahead.md), and wrote the story above.

## The cause

A planned move can make the old home the standby, with the rows that it has. Their expiries include the range's lead. A standby's time was set back to the
cell time, so those rows then had too long to live.

## The fix

Such a range records its lead, keeps it, and adds it to the expiries that it is sent. All its rows are then dated alike. It gives up any further lead, as other standbys do.

If the cell time steps forward, the recorded lead shrinks, because it may have come from clocks that were behind. A key can then expire late, and never early.

## The tests

The story and `TestAFormerHomeWhoseClocksWereAheadKeepsTrueExpiries` in `internal/storage/eval` fail without the fix.
`TestAFormerHomeWhoseClocksWereBehindKeepsTrueExpiries` guards the other direction.

## The cost

A range's state has one more field, which is encoded only if it is not zero.

## Review

An independent review read the change, for later epochs and for steps of the clocks in both directions, and found no way to an early expiry.

The simulation used to compare a home and its standby byte for byte. That became wrong with [820](820-dated-expiries-after-clocks-were-ahead.md), since their expiries may differ
on purpose. `sameRow` is as strict otherwise: it compares every field of a row, and accepts another expiry only for a write that it saw converted, by the lead that it
saw. It caught a planted error of one microsecond in the standby's expiries. The test of the widest header has only gained the new field, under the same limits.
