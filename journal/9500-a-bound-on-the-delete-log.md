# A bound on the delete log

- Bug: shown-9, from an independent test. With one cell of two down, 138 MiB of sessions that each lasted a second stopped every write on disks of 400 MiB.
- Tests: `TestADeleteLogGivesWayOnlyAfterTheBacklogAndTheSalvageSaysSo`, `TestStorySessionsBesideADeadStandbyNeverFillTheDisks`

[6010](6010-a-log-of-deletes.md) gave the log no bound, so that a salvage could name every key. No finite disk can do that, so the question is how long it stays exact.

| Option | Result |
| --- | --- |
| Keep keys and drop values | Still unbounded, and a list of expired holds without their contents is of little use. Not built. |
| Give way only once the disks are full | Needs no format, but checkout is refused each time, until a compaction has ended. Kept only as the last resort of the sweep. |
| `--backlog-size` for each range | The log would overflow just after the backlog, which it is there to outlast. Not built. |
| **The node's budget for standbys, shared with the backlogs** | Chosen. The salvage is exact until the log alone needs a quarter of the disk. |

Each slot's size is now part of the range's state, from protocol 15. A split gives each side half. Over its share, a range drops its backlog first, and then empties its log and raises the log's floor.
A salvage whose cut-off is below that floor compares the copies for deletes, as it did before there was a log, and says `lacks_removed`.

A range with a majority of full disks cuts the budget to an eighth, or a disk that is four fifths live rows would still be stopped by a dead standby. The first rule for that was wrong: see [9510](bugs/9510-one-low-disk-emptied-a-salvage.md).

## Wrong guesses

- "Drop the backlog first, always." A returning standby's backfill needs a small backlog, and the log stays until that backfill ends. Beside a full log, no backfill would ever end.
- "Drop whichever is larger." The first test showed that a backlog grows again after its follower is lost. Those useless entries pushed out a log that still fitted.

## Cost

Two numbers in each entry while the log is not empty, and a second pass over an entry's deletes. A table of short-lived keys overflows the node's backlog budget up to twice as soon, since both count.
The log is emptied whole, because its slots turn only when a standby confirms. Until the upgrade is finalized it has no size, and so no bound above the last resort.
