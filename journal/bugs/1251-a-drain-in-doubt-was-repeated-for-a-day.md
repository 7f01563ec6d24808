# A drain in doubt was repeated for a day

- Bug: review-1251
- Status: fixed
- What happened: After one attempt had an unknown outcome, `cell drain --detach` on a cell that was cut off printed nothing, and repeated its refused request for up to 24 hours.
- Test: `TestADrainThatIsInDoubtAndThenRefusedEndsLongBeforeItsTimeout` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

The outside check of [entry 1210](../1210-a-check-of-the-promises-after-the-second-fixes.md) saw it in the scene *races*, with seed 359575694. The directory restarted during the first attempt, and
111 later attempts were refused with `cell_unreachable`, until the check killed the command after 360 s. The cell would have been drained whenever it returned.

## Cause

A command that is in doubt repeats its request until its timeout, because only a success can settle the doubt. The timeout of `cell drain` and `cell failback`
is a day, since it also covers the wait for the spans to move.

## Fix

The request has its own limit of 30 s. After that the command exits 4, which says that the outcome is unknown. The wait for the spans keeps the long timeout.
The test fails without the fix. The scene was not played again with it.

## Cost

If the directory is away for over 30 s just after an attempt, the operator must run the command again. That is safe.
