# A dead cell was called reachable

- Bug: console-5
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestACellThatHasJustDiedIsNotSaidToBeHeardByOthers`

## How it showed

The test killed a cell. For 2 to 3 s the headline said that others could reach it. Journal 1125 had accepted that.

## The cause

Any lag under 2 s counted as a sign of life.

## The fix

If a silent home has no other sign of life, status asks its standbys again, once the lag and 300 ms more have passed. It counts as heard only if they then have something from after the status began. A shorter limit on the lag would only have moved the error to cells on slow links.

## A wrong guess

The first attempt compared the lag with the moment at which the overview arrived. It passed its test and failed on real processes: the directory measures the lag first, and then waits 700 ms for the dead cell.

## The cost

In the first 2 s after a cell dies, a status can take up to 3 s. If the first overview took over 4.7 s, or the second fails, the first stands.
