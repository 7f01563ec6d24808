# A race in Pebble's estimates of size

## The problem

The `reshape` drill runs its nodes under the race detector. In two whole runs of the tests it reported a race inside Pebble 2.1.7, the newest release.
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
