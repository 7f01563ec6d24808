# A second race in Pebble

The drill `bad-disk` once failed with a report from the race detector, in Pebble 2.1.7. [5523](5523-metrics-are-kept-apart-from-moves.md) later found a way around it.

When a compaction moves a table, `BulkVersionEdit.Apply` works out again each reference to a blob file whose estimated size is zero, and stores it without the database's lock.
`Metrics` reads that size under the lock, to score the levels. A reference that rounds to zero bytes is rewritten at every move, and only a score depends on it.

8ccf7e51 makes the same calls. We cannot avoid them as we did `EstimateDiskUsage`: admission and the reserve of disk space both need `Metrics`. It takes a later Pebble, a fork, or figures of our own from Pebble's events.
