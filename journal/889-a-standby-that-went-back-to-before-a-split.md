# A standby that went back to before a split stalled its stream for good

- Bug: review-889
- Status: fixed
- What happened: a trusted range of a standby was wider than the receiver knew it to be, and refused every delivery.
- Test: `TestStoryAStandbyThatGoesBackToBeforeASplitIsBackfilled` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. The stream stalled, and no write that waited for the standby was acknowledged again.

## The cause

A range takes only a delivery that covers all of it. The receiver addressed the two halves of the split. The range had lost no write, so no receipt showed
that it had gone back.

## The fix

Ranges never merge. So a range that has reached across a known start for 5 s counts as a gap, and the standby is backfilled.

## The tests

The story fails without the fix.

## The cost

The standby counts as damaged until then, though it may have lost nothing.
