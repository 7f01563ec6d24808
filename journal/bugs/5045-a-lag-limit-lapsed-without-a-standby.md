# A lag limit lapsed without a standby (shop-2, recorded-4)

**Found by** an independent test that followed the documents. A table with a lag limit took writes without end, if no cell could hold a standby when it was made.

**Cause.** Six places each decided whether a span with no standby must refuse writes, and that of a new table said no. Others forgot to decide. After `cell forget` of a standby's cell, for one, the limit lapsed although another cell could replace it.

A check of the clients' record then found that `cell forget` of any cell waived the limit, if the table's other cells had been failed over but not given up.

**Fix.** `draft.revise` sets the mark whenever a span loses its standby or begins an epoch without one, and a new span always has it. Only `cell forget` lifts it, once every cell that could meet the limit has been given up.
A table that would refuse every write from the start is refused with `no_cell`, and so is its restore: a table cannot be dropped, and its policy cannot be changed.

**Tests.** `TestATableWithALagLimitIsRefusedIfNoCellMayStandBy`, `TestALagLimitHoldsWhileAForgottenStandbyCanBeReplaced`.

**Cost.** Such a table needs its second cell first. One that an earlier release made looks like one whose limit was waived, so its limit still begins with its first standby.
