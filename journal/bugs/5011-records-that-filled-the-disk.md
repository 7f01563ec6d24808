# Retry records that filled the disk (records-10, core-6)

A review of our own records found that 214 puts of one byte, whose condition failed on a value of 1 MiB, took 414 MiB on a node. Each record held the value that was found.
An independent test of one cell found that records of large answers then kept a full disk full. Slots turned only in an entry, and a refused write makes none.

**Fix.** The record of a write that changed nothing has hashes in place of values that pass 1 KiB together. Each such value is stored once in a slot, in a record of its own.
A range, home or standby, now makes an entry of its own when a ring with 16 KiB of records is due to turn. With less than that it stays asleep.

**What failed.** The first fix stored no such value at all, and showed a repeat the present one if it had been replaced. An independent test showed that this breaks P4 (retries-3).

**Tests.** `TestWritesThatChangeNothingShareOneCopyOfALargeValue`, `TestAQuietStandbyDropsItsLargeRecords`, `TestALargeAnswerLeavesOnlyAShortRecord`.

**Cost.** Failed conditions on many different large values, or versions of one, still store each up to three times. A standby turns its slots at other moments than its home, so after a move
a shared value can be gone 5 minutes after its last use. If its key has changed too, a repeat is told only that its write changed nothing. A range that falls quiet makes up to three more entries for each ring.
