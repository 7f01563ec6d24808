# An overtaken restore goes on (shown-1, ops-3, ops-9, shown-17)

**Found by** independent tests of the operator's tools.

**How it showed.** A run was suspended, and another finished the restore. The first then closed the live inventory, gave up a closed shard's orders, created the dropped table, or filled its successor.

**Cause.** Only loads were fenced, and their fence named no table. The last repair accepted any loss.

**Fix.** [Each run has a number](../8600-a-run-of-a-restore-has-a-number.md), and every step is fenced. That entry has the costs. The last repair passes over a loss only in a shard that has never been opened.

**Tests.** `TestSeedsOfRestoresThatArePausedKilledAndRepeated`, `TestARunThatIsOvertakenClosesNoShard`, `TestTheRepairThatEndsARestoreGivesUpNoOrder`, `TestAForgetVoidsTheFencesOfEveryEarlierRun`
and `TestOnlyTheLatestRunOfARestoreMakesTablesOrEndsIt`.
