# A copy passed its rate, or started over (store-4, store-9)

An independent test of one cell found that values of 1 MiB were copied at four times `--snapshot-rate`, and that a copy from disks with reads of 15 ms began again and again.

**Cause.** Both took every chunk for the usual one. Each was charged as 256 KiB, although it ends with a whole value. And each was filled however long that took, although a thousand packs of retry records are a thousand reads, and the receiver waits 10 s.

**Fix.** A chunk is charged by its length, and ends after a second of reading. The first alone would have caused the second bug: at 64 KiB/s, a value of 1 MiB takes 16 s. So a transfer that has waited 5 s for its turn gets an empty chunk, which every release accepts.

**Tests.** `TestLargeValuesKeepToTheRateAndArrive`, `TestAChunkFromASlowDiskEndsBeforeItsReceiverGivesUp`.

**Cost.** A look at the clock for each pair that is copied. Repairs of large values now take as long as their rate says.
