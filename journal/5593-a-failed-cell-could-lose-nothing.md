# A failed cell could lose nothing (console-6)

**Found.** An independent test of the console saw "Could lose: nothing" for a cell that was failed over.

**Cause.** No stream was taken for no loss.

**Fix.** The row gives the possible loss from the failover's record.

**Test.** `TestAFailedOverCellIsNotSaidToLoseNothing`.

**Cost.** None.
