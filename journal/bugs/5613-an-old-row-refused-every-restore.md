# An old row refused every restore

- Bug: badges-2, caused by [5581](5581-a-restore-was-forgotten-with-the-directory.md)
- Found by: an independent test of that fix
- Test: `TestAFleetCountsEndedRestoresByItsMapAndNotByAnOldRow`

A fleet that had finished a restore at 155ceeb7 answered every later one with `restore_overtaken`. While its map had no record, the version of the old row was sent as the count of ended restores, which the directory had as zero. A fleet now takes only the unfinished backup's ID from the old rows. That costs nothing.
