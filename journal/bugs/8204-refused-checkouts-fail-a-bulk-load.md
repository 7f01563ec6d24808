# Refused checkouts fail a bulk load (surge-6)

- Found by an independent stress test of `a70e083e`. Status: fixed.

**How it showed.** One client on one core carried checkouts that overloaded the cell, and pages of 5,000 bulk calls. It refused 827 to 2,705 of those, though the manual says that such a load is only slowed.

**The cause.** A range with 1,024 unsent calls was marked full if either retry budget was in debt, and the mark refused every call.

**The fix.** The budgets and the mark are gone. Bulk calls wait in a line of their own, which gets a third of the window's places ([8201](../8201-a-window-and-a-forecast.md)).

**The test** is `TestCallsThatOverloadARangeForGoodDoNotFailABulkLoad`.

**The cost.** While a bulk load waits, overloaded checkouts get at most two thirds of the range.
