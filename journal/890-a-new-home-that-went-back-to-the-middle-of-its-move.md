# A new home that goes back to the middle of its move loses writes unnoticed

- Bug: review-890
- Status: open
- What happened: a new home was restored from disks that were copied during its move, and the last writes before the move were then in no copy and no salvage.
- Test: `TestStoryANewHomeThatGoesBackToTheMiddleOfItsMoveIsNoticed` in `internal/lab/sim`
- Found by a random generator: yes, by `TestGoingBackSeeds` with seed 88603

## How it showed

One of 60 new seeds lost an order that the old home had acknowledged just before the freeze. The old home had become the standby. It was not seen to be
ahead, so its copy was deleted when its stream was backfilled.

## The cause

Until a pull of the new epoch has been answered, the only mark across a move is the frozen revision, which every range must have had: see
[760](760-copies-that-went-back.md). But a secondary takes that revision at once, before it has the last writes. Disks from between the two moments pass the check.

## The fix

None has been tried yet. The mark must be made after the secondaries have everything. One way is a second frozen revision, which the directory issues once
the home has drained, and which the new record then names. That lengthens every freeze by a round trip to the directory.

## The tests

The story is marked as expected to fail.

## The cost

None yet.
