# Two empty disks of three lost a write in silence

- Bug: records-K9, rejoin-2, operations-5
- Status: fixed
- What happened: A laggard or a paused leader refilled two wiped disks with its old state, and the range served it where it should have waited.
- Test: `TestStoryADeposedLeaderDoesNotRefillTwoEmptyDisks` in `internal/lab/sim`
- Found by a random generator: no, but `TestWipedMajoritySeeds` finds it now

## How it showed

Two bad disks of three are more than is promised, but empty ones can be told, and the range is meant to wait for an operator. Independent reviews found three ways in which it did not.

## The cause

- A new disk counted as whole once it had all that *any* map placed on it. With an old map that was nothing, and it then asked a laggard for a range that it claimed never to have had.
- With a map in which the table had yet to start, it created the range afresh.
- A paused leader that woke sent each empty disk a snapshot, and the two then vouched for each other.

## The fix

A disk becomes whole, and creates ranges, only by a confirmed map. See [720](720-an-old-disk-revives-a-range.md). A snapshot on a disk that is not yet whole is marked as *refilled*, and counts
as a blank until its replica has rejoined. The mark is kept in the log in place of the vote, so it outlasts a restart. The power can go after the snapshot is stored and before the log is synced. So a disk is
stored as whole only after that sync, and at a start, a replica with no log on a disk that is not whole is marked again.

Another patch had a leader refill a voter only if a majority had answered it in the last second. That rests on a clock, which may stop with the leader, so it was not taken.

Two bad disks of three can still lose writes unnoticed if they are old copies or have damaged logs, or if both are wiped before the map shows that a new range has started. That is beyond the assumption.

## The tests

Also `TestStoryALaggardDoesNotRefillTwoEmptyDisksThatReadAnOldMap`, `TestStoryTwoEmptyDisksDoNotCreateARangeAfreshFromAnOldMap`, `TestStoryARefilledReplicaIsStillABlankAfterAPowerCut`,
`TestWipedMajoritySeeds` and `TestModel`.

## The cost

Two wiped disks of three now wait for `cellstone node trust` even if the third node was the true leader, because that looks the same.

## Review

An independent review reran the scripts with real processes, and none showed its bug. A new term overwrote the mark in the log: see [911](911-a-new-term-erased-the-mark-of-a-refilled-replica.md).
The mark gives the vote a new meaning, so the log's format is now version 3.
