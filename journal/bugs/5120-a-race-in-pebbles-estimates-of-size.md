# A race in Pebble's estimates of size

## The problem

This is contracts-5. A review of Cellstone against its dependencies' contracts showed it on `8ccf7e51` with a test, in 3 runs of 3. It harms no data: a torn copy can only understate a size. It was first met in later work, from which this fix is taken.

There, the `reshape` drill runs its nodes under the race detector. In two whole runs of the tests it reported a race inside Pebble 2.1.7, the newest release.
Each node of Pebble's tree of tables caches sums in a slice. `EstimateDiskUsage` appends to that slice without the database's lock,
while the choice of a compaction, or `Metrics`, writes to one of its elements. A level needs some dozens of tables before an estimate uses that cache, so it was rare.

## The wrong guess

The first report was read as a race between two estimates, so `133c789d` made them take turns. It had no test, and the race came back two runs later, with the compaction picker on the other side.
`TestEstimatesDoNotRaceWithPebblesOtherWork` fails on that commit in two runs of three in one process, in about a second each. It should have been written first.

## Options

| Option | Why it won or lost |
| --- | --- |
| A patched copy of Pebble | The fix is a few lines, but we would have to keep a fork. |
| Ask only about spans too narrow to reach the cache | That depends on the tree's degree, and a compaction can add tables to a span at any time. |
| Sum what `SSTables` lists, with each table's raw size of values | It reads a block of every table, and ignores the compression of blob files. |
| **Sum what `SSTables` lists, with its references to blob files** | It gives Pebble's own figure, and touches no cache. |

The sizes of those references are in an unexported field, which is read by reflection. `TestEstimatesAgreeWithPebblesOwn` fails if a later Pebble changes it.
An estimate now takes time in proportion to all the tables of a node, where it was logarithmic. That was not measured on a full node. Weighing runs off the node's loop, skips unchanged ranges, and rests between passes.
Go back to `EstimateDiskUsage` when a release of Pebble passes the first test with it.

## A second bug of Pebble, which stays (contracts-6)

`resetForReuse` in `sstable/reader_iter_single_lvl.go` clears an iterator's pointers as plain bytes, so the collector's write barriers do not run. Pebble's
authors say that this very rarely crashes the process. It was only read, and never seen here. Every table iterator runs that line as it closes, also those
of Pebble's own compactions, so there is no call to avoid. It takes a release later than 2.1.7, or a fork. Such a crash is one more kill of a node, and loses nothing.
