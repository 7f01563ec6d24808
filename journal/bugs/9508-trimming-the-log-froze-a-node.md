# Trimming the log froze a node (core-83)

An independent test loaded 60 MB/s of rows onto disks with syncs of 30 ms. Nodes answered nothing for 2.4 to 7 s, and passed `--memory`. The tester found the cause in a dump of goroutines.

**Cause.** A trim flushes the store, and then drops all but the last three quarters of the log. A range that still needs an older entry is taken to have stalled, and all its entries are copied to the head, on the event loop.
If the flush outlasted those three quarters, every busy range looked so, and 384 MiB or more were copied.

**Fix.** If over 4 MiB would move, the trim keeps those segments instead, and the next one begins at once. A range is moved only if it has not advanced by then.
The tester proposed to count from the head as of the flush's start. That keeps up to twice as much log, and still copies everything if the store is further behind than the log is long.

**Test.** `TestATrimMovesManyEntriesOnlyForARangeThatHasStalled`. The tester's script ran three times with each program in turn, on eight cores that took only half of its load.

| | Longest freeze, s | Largest node, MiB |
| --- | --- | --- |
| Before | 0.6, 4.2, 4.2 | 1,509, 1,861, 1,912 |
| After | under 0.5, 0.6, under 0.5 | 1,429, 1,631, 1,529 |

**Cost.** On such disks the log has all that was written during two flushes, even if that is more than `--log-size`. A range that really has stalled is still copied on the loop.
