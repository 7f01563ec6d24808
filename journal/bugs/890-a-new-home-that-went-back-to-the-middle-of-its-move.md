# A new home that went back to the middle of its move lost writes unnoticed

- Bug: review-890
- Status: fixed
- What happened: a new home was restored from disks that were copied during its move, and the last writes before the move were then in no copy and no salvage.
- Test: `TestStoryANewHomeThatGoesBackToTheMiddleOfItsMoveIsNoticed` in `internal/lab/sim`
- Found by a random generator: yes, by `TestGoingBackSeeds` with seed 88603

## How it showed

One of 60 new seeds lost an order that the old home had acknowledged just before the freeze. The old home had become the standby. It was not seen to be
ahead, so its copy was deleted when its stream was backfilled.

## The cause

Until a pull of the new epoch has been answered, the only mark across a move is the frozen revision, which every range must have had: see
[760](760-copies-that-went-back.md). But a secondary took that revision at once, before it had the last writes. Disks from between the two moments passed the check.

## The fix

A secondary's ranges take the frozen revision only after its receiver has applied every write. The receiver can tell, because a frozen range names its
revision and its last entry in each answer to a pull.

A second frozen revision, issued once the home has drained, was not built. It would lengthen every freeze by a round trip to the directory.

## The tests

The story fails without the fix.

## The cost

A secondary's ranges are assigned after the wait for the last writes, and no longer during it. That was not measured.

## Review

An independent review disturbed a move in the simulation, within 200 ms of its freeze. It restarted the directory, the home or the standby, asked for a split
of the frozen range, or cut the home's power and failed it over. Every move ended, and nothing was lost. No real processes were used.

Of 60 new seeds of `TestGoingBackSeeds`, 59 passed. Seed 94538 fails with "r4 differs at index 63". The observer compares the trusted range with a state from before
the trust, which it recorded at a learner. In the trace, that learner reports its replica as missing, is offered a snapshot, and follows the new history.
So this looks like a fault of the observer and not of the product, but that was not proven, and the seed still fails.
