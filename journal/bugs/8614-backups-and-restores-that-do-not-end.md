# Backups and restores that do not end (ops-1, ops-8, ops-12, user-5)

**Found by** independent tests of the operator's tools and of the manual. The fixes cost nothing.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| ops-1: a backup starts again for ever | A group with no table had parts, which looked like a drop. | Such parts are left out. | `TestABackupLeavesOutAGroupThatHasNoTable` |
| ops-8: a drop fails a backup after two minutes | A part that had gone did not count as moved. | It loses the cut, and the backup starts again. | `TestABackupStartsAgainIfADroppedTablesRangesFallSilent` |
| ops-12: a restore outlasts SIGTERM on a full `$TMPDIR` | Pebble tries a flush for ever, and commits wait. | Its first error fails the restore. Any backup command also gives up 30 s after its end, as on a folder that hangs. | `TestAFullTemporaryFolderFailsARestore`, `TestACommandEndsThoughItsFolderHangs` |
| user-5: the advised repeat is refused | A duration names another moment in each run. | The advice has the exact `--at`. | `TestAnInterruptedRestoreNamesItsExactMoment` |
