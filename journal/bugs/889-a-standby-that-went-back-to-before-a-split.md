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

Ranges never merge. So a range that reaches across a known start counts as a gap once a delivery has failed for 5 s, and the standby is backfilled.

## The tests

The story fails without the fix.

## The cost

The standby counts as damaged until then, though it may have lost nothing.

## Review

An independent review checked this fix by reading only, and ran nothing. It found that the stall ends, but it can last a minute longer than stated. In `receiver.send`, the check shares its timer with the warning about a stalled stream.
If the range has no leader 5 s into the delivery, as while it waits for `node trust`, the warning is logged and puts the next check off by a minute. A timer of its own would mend that. No test has shown it yet.
