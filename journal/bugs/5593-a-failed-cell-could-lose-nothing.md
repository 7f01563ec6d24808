# A failed cell could lose nothing

- Bug: console-6
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestAFailedOverCellIsNotSaidToLoseNothing`

## How it showed

The test saw "Could lose: nothing" for a cell that was failed over.

## The cause

No stream was taken for no loss.

## The fix

The row gives the possible loss from the failover's record.

## The cost

None.
