# Back to a moment

- Tests: `internal/model/changefeed/seek_test.go`, `internal/lab/sim/moments_test.go`, `cmd/cellstone/moments_test.go`

## The problem

A trial of a shop could not undo a bad release. Every backup was full, a feed gave nothing without a saved cursor, and an inventory came back only into a new fleet.
The options below were argued. Only the chosen ones were built.

## A feed from a time

A range searches its log by stamp, and goes left while the log is younger than the time, as it does after a loss. A feed that was turned on later refuses, since changes would be missing.
That would also have refused `--since 10m` on a table that was created a minute ago, so the settings note whether the table was born with its feed.

## An increment is a backup that skips some rows

| Option | |
| --- | --- |
| Read the feeds to their ends, with no cut | No time is known up to which every range is complete. |
| Read the rows whose versions are above the last cut | It reads the whole table, and has no deletes and no moments between. |
| **Take the usual cut, and read each feed past it** | Chosen. A table with no feed, or with a gap, is then simply read in full at the same cut. |

A full backup opens its cursors before the cut, and reads them past it before any row. My first design only opened them. A failover could then drop a write that the rows held and the cursor had never seen, and no notice would come.

A notice undoes changes, even those of earlier backups. It cannot undo a row, whose older value no backup has. So a full copy notes its newest versions, and is refused if a notice reaches them.
To compare a notice with the cut instead would have refused the copy of any table that was idle just after its backup.

The parts of a Redis pipeline have several versions, so a moment between two could split a `MULTI`. A transaction now skips ahead rather than cross the end of a millisecond, and moments are whole milliseconds.

Own request ids are in no feed. Each increment copies all of them, or a retry after a restore would be applied twice.

## The restore

A load never replaces a key, and its fences and samples rely on that. So the command works out each key's last change first, in a temporary Pebble, and loads the result. To replay changes in the fleet would have needed new rules for repeats and failovers.

## Inventories

| Option | |
| --- | --- |
| Record every row of the shards | Each sale would also record a counter for each line. |
| Record only carts, and never apply the archive's deletes | A week of orders would come back into one range. |
| **Record all but the rows that a repair works out, and give items and archive feeds too** | Chosen. A plain sale records what it did before. Archiving writes each cart twice. |

## Measured

One run on two cores of a busy machine, with a cell of three nodes, 500,000 rows of 100 bytes, and a folder:

| | Seconds | Size |
| --- | --- | --- |
| A full backup | 2.9 | 52.7 MiB |
| An increment of 5,000 changes | 0.69 | 516 KiB |
| An increment of none, which is the wait for the cut | 0.68 | 0 |
| A restore of a moment between them | 5.4 | |

The story passes 100 seeds. It fails if notices are ignored, and its sibling does if a copy with dropped rows is not refused. My first two tests of the millisecond passed without the fix, because their versions never came near its end.

## What remains

- An increment's size grows with a day's own request ids. The records have no clock by which to leave out the older ones.
- If a feed has a gap, or a table has none, nothing shows whether a failover dropped writes of the earlier backups. They restore as clients saw the table then.
- The role `backup` can raise ranges' clocks with a cut, and have a node upload to any URL, as an admin's backup can.
- Changes pass through the command, 256 KiB for each round trip and log. There is no merging of old increments, and every command reads all the manifests.
- A restore that is killed leaves its temporary folder.
- The cost to checkout of the feeds of items and archive, and of a running increment, is not measured.
- The simulation reads moments from the files, and only of one table, with no disk that goes back. Loading them, and inventories, are tested with real processes alone. An inventory was failed over between two backups only once, by hand: the dropped order was gone, and the books balanced.
- While two cells are cut off from each other, an increment took 40 s. The command changes its node at each failure, which takes 5 s.
- With the race detector and three fleets on two cores, the restore of an inventory once exited 4. Its nodes were starved, and closing a shard timed out waiting for the standby. Unlike a load, that step is not repeated, so the command must be run again.
