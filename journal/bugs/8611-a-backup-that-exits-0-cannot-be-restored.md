# A backup that exits 0 cannot be restored (review-7201, shown-4, user-1, shown-7, ops-13, ops-2)

**Found by** an independent review, and tests of the operator's tools and of the manual. [8601](../8601-backups-that-overlap-at-one-path.md) has the design and its costs.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| review-7201: every increment after a stopped one is broken | It deleted its files while its manifest was on the way. Later ones read only manifests. | Nothing is deleted once a manifest is sent. A backup that would build on a missing file copies in full. | `TestSeedsOfBackupsThatArePausedStoppedAndRepeated`, `TestABackupBuildsOnNoFileThatIsMissingOrDamaged` |
| shown-4: the same, by a late file | The number and the names were used again. | Neither is. | Those seeds |
| A paused backup is hidden by a later one | Neither looked for the other. | It exits 4. | Those seeds |
| user-1: a restore has another fleet's tables | A chain had no owner. | The manifest names its fleet. | `TestAChainBelongsToOneFleet` |
| shown-7: a restore skips an increment | Any error of a folder counted as absence. | Only "not found" does. | `TestAnIncrementThatCannotBeReadIsNotTakenForAbsent` |
| ops-13: half an inventory fails every restore | The plan skipped its tables, and the load demanded them. | A moment leaves them out. | `TestWhatAnInterruptedCreationLeftOfAnInventoryIsNotRestored` |
| ops-2: thousands of tables are refused | One request tried them all. | Each tries 100. One large trial would hold up the directory, and old nodes refuse it. A limit that only the sum passes now shows during the restore. | `TestThousandsOfTablesAreTriedInRequestsThatANodeTakes` |
