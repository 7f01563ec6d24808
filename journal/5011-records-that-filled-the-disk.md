# Retry records that filled the disk (records-10, core-6)

A review of our own records found that 214 puts of one byte, whose condition failed on a value of 1 MiB, took 414 MiB on a node. Each record held the value that was found.
An independent test of one cell found that records of large answers then kept a full disk full. Slots turned only in an entry, and a refused write makes none.

**Fix.** The record of a write that changed nothing has hashes in place of values that pass 1 KiB together. A repeat reads them again. If they have been replaced, it is evaluated
once more with no effect, and gets that answer if it ends in the same way. Otherwise it is told that the first request changed nothing. The special refusal of such deletes on full disks is gone.
A range, home or standby, now makes an entry of its own when a ring with 16 KiB of records is due to turn. With less than that it stays asleep.

**Not chosen.** To store each value once for each version, or when it is replaced, would keep every first answer exact. But contended compare-and-set then keeps every version for 15 minutes, and still fills the disk.

**Tests.** `TestAWriteThatChangesNothingStoresNoLargeValue`, `TestAQuietStandbyDropsItsLargeRecords`, `TestALargeAnswerLeavesOnlyAShortRecord`.

**Cost.** The repeat of such a write may show a later value than its first answer did. A range that falls quiet makes up to three more entries for each ring.
