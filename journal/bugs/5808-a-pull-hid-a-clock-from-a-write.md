# A pull hid a client's clock from its write

**Found by** reading, in an independent test of the core. It has not been shown on real processes.

**How it showed.** In a test of the evaluator, a batch had a write, a pull that asked for a later clock, and then a write whose client had seen that clock. The second write got an earlier version.
A standby or a backup could then have had it without the write that the client had made before it, in another range.

**Cause.** Such a pull raises only the clock with which the next batch begins. A write compared its client's clock with that one alone.

**Fix.** It compares with the lower of the two clocks. They differ in that direction only after such a pull.

**Test.** `TestAWriteComesAfterWhatItsClientHasSeenThoughAPullSharesItsBatch`, which failed before.

**Cost.** One comparison for each write, which was not measured.
