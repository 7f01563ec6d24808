# Forgetting one cell ended a lag limit that waited for another

**Found by** an independent test of [5302](5302-a-power-cut-beside-a-lost-cell.md), which caused it (cold-1).

**How it showed.** The only cell that could hold a table's standbys was failed over with `--stopped`. An unrelated cell was then forgotten, and the table took writes with no standby, despite its lag limit.

**Cause.** A forget waives the limits that no admitted cell can meet. A retired cell is not admitted, and until `--stopped` every retired cell had been given up.

**Fix.** Every cell that suits the table counts, unless it has been forgotten.

**Test.** `TestStoryALagLimitWaitsForAStoppedCellThoughAnotherIsForgotten`.

**Cost.** The limit also waits for a cell that is still joining.
