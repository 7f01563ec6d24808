# Our reads of Pebble's sizes raced with the move of a table

- Bug: the race of [5415](5415-a-second-race-in-pebble.md)
- Found by: the race detector, once, in the drill `bad-disk`
- Test: `TestMetricsDoNotRaceWithTheMoveOfATable`

**Cause.** A move rewrites, without Pebble's lock, each of the table's blob references whose estimated size is zero. The test makes such references, and showed
the race with `Metrics` at once. It showed a second one too, with our own estimate of a range's size.

**Fix.** The store gives Pebble a compaction scheduler of its own, with the same limit. A compaction and our reads take turns. Every compaction but a move ends its turn as it begins.

| Option | Why not |
| --- | --- |
| Take a lock in `CompactionBegin` | That runs under Pebble's lock, for which a reader that has our lock may be waiting. |
| Prevent references of size zero | It takes blob files with no compression. |
| Work out our figures from Pebble's events | They do not give the layers of level 0. |
| Fork Pebble | 170,000 lines for one. |

**A wrong guess.** The first test passed without the fix. Its keys lay beyond the backlog's section, where no value goes to a blob file.

**Cost.** Each compaction starts one goroutine switch later. A reader waits for a move's write of the manifest, as `Metrics` already did. Neither was measured.

**What stays.** Pebble's collector of table statistics reads the same field without the lock, and we cannot order that. No report has shown it.
