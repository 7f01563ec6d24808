# 6140. The directory, span managers and streams in the merge

One line had added marks, fallbacks, candidates and the word of a serving home. The other had rebuilt what those pass through: a map travels as
changes, quiet ranges are pulled by watches, and large spans by workers. Nearly every fault was a new fact that the new path did not carry.

| Fault | Fix | Test that fails without it |
| --- | --- | --- |
| A map's changes and digest omitted the claim of a restore | It is in the header | `TestEveryFieldOfAMapTravels` |
| **No cell got its marks back,** because the answer with the map's changes overwrote the one that had them | They are set last | `TestACellGetsItsMarksBack` |
| An unplaced copy passed for a dropped table's | It has its incarnation | `TestAForgottenCellsCopyGoesWithItsOwnTableAndNoEarlierOne` |
| A loss that a worker found left incoming copies undoubted | `noteDifference`, for both | `TestALossThatAWorkerFindsPutsIncomingCopiesInDoubt` |
| Watches and workers did not say whether the home served | See below | `TestEveryRangeOfTheHomeMustVouchForItsStandby` |
| A watch hid that its ranges counted an incoming copy | See below | `TestAnIncomingCopyCountsOnceEveryWatchedRangeSaysSo` |
| A failover to a fallback read a standby that was nil | It waits a whole lease, and has no audit | The stories in `fallback_test.go`; not run without the fix |
| A shard below its mark passed for restarted | Any home on old disks speaks for its whole cell | `TestStoryAShardOnOldDisksStaysClosedThoughItsStandbyIsFailedOver` |
| An alteration skipped the checks of a creation, and did not wait for a silent home | They share the checks | `alter_test.go` |
| **A fleet of one cell could not create an inventory,** whose tables have lag limits | Those begin waived | `TestStoryAnInventoryOfOneCellGainsStandbysWithTheSecond` |

A review of both trees had predicted all but the two in bold. It took the transport of marks for sound, since each line's own code was.

## The word of a serving home

A reader's lag counts from the last moment at which every range of the home was serving. Each answer used to walk all the feeds to find that.

| Option | |
| --- | --- |
| A watch hands back any range that is not serving | A lease that lapses would return thousands of ranges at once, and they would be watched again at their next answer. |
| Walk the sources at each answer | Quadratic in the ranges, in each round. |
| **Each source keeps its own moment, and they are joined on demand** | One walk for each segment and each remote read. A watch's reply has one more flag, and a worker's news one more time. |

A range that is set aside lowers its watch's moment to its own, since an earlier round did not cover it. A worker's moment is translated by a clock log of its own, because a log only moves forward.

## Counting an incoming copy

The simple fix was to watch no incoming copy after its backfill. But a candidate may wait for long, and all its ranges would then be pulled one by one.
Instead a watched range carries the revision in which it counts the copy, and a later one is news. Each range is handed back once for each revision.

## Workers on a link that narrows

The stories had only ever run with seed 1, which has neither watches nor workers. With both, one of 452 failed: two streams on a saturated link advanced by 4.1 s in 20 s, where 5 s is demanded.
The guess was a fault of the merge, and it was wrong: the set-aside line fails too. Workers kept the span for up to 12 s after the link had narrowed, each with its own window, and then threw away what they had.

| A worker gives the span back when | Seeds with workers that failed | It did so after |
| --- | --- | --- |
| An answer took 1.5 s | 4 of 5 (3 of 5 before the merge) | 12 to 15 s, in the seed that was traced |
| A range with a backlog took 375 ms | 0 of 8 | About 1 s |
| **The same, and no answer has come in time for 750 ms** | 0 of 8 | About 1 s |

The last is chosen so that one slow range of thousands does not cost a large span its workers. That was not measured on real machines.

## A shard whose old home is on old disks

Such a home lists no dropped order, so its shard reopened by itself and sold the units again. Two witnesses now keep it closed, until `--accept-loss`.
The directory records whether the cell had found any home on old disks by the failover. The retired range also checks itself: it has gone back if it was below a mark, or has sent less than the new home's cut.
The first covers a range that cannot tell, and the second a restore after the failover.

## Dropping a table

The node first asks the directory how often the name has been dropped, and which restore is under way. The drop names both, and is refused if either has changed.
A drop is by name, so it also covers an earlier table of that name which a restored directory never knew. That is kept: the operator asked for the name's keys to be lost, and a list of exact incarnations would grow for ever.

## Shared tables that a directory forgets

A shared table used to serve as soon as one cell had its record. If that cell and the directory then lost it, its rows stayed in the group under no name, and its number could go to another table.

| Option | |
| --- | --- |
| A salvage lists the rows of a group that belong to no table | It reads the whole group, and nothing would say when to run it. |
| Streams wait until they know the table, as they do for spans | Every range of the home would need a new role for each new table. |
| **Two cells store the record before any alias means it** | The rule that fences and adoptions follow. A creation is two changes of the map, and sends 639 bytes to a cell, where one change was held to 500. |

A number is now a hash of the name and a count of its draws, so the record alone tells every number that the name has had, and none is given out again.
Counting up would do that too, but a directory that had forgotten a table would then be sure to repeat its number.

## The standing order

An order never accepts an unknown loss, so it leaves alone a standby that has started cold (journal 6030). But its failover also wrote off the standbys in the dead cell, and a cold home that waited for one was then adopted unasked.
Marks miss the last two seconds, so old disks could have opened with no person involved. Such a home now stays closed until an operator repeats the failover. With no order it would have been closed too, so an order costs nothing here.

## What remains

- For inventories, at the time of the merge (journal 6141 fixes the first two):
  - A shard reopens by itself if its old home's disks are from after the cut, before the dropped orders, and are put back after the failover.
  - If a failover accepts a gap in a stream of data, the shards and stock that go to the same cell are not held to their stated watermark either.
  - `shardwrites.go` is nearly covered by marks. It still sees about one second more.
- The warning about homes that stay closed after an ordered failover has no test.
- If an operator vouches for both cells that have stored a shared table, a restored directory can still forget it. Its rows then stay in the group, and return under its name.
- With workers, a stream reports the memory of all their nodes together. `TestStoryAReceiversMemoryIsBoundedAcrossRanges` compares that with one node's limit, and fails with seed 3. It now reports the fullest node.
- A backfill that has paused is given up early if its span has a working standby, although a candidate no longer holds its home up.
