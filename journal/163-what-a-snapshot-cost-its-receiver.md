# What a snapshot cost its receiver

Repair of 1 GiB raised checkout's p99 to 2.1 times its usual value, against a target of 2 (080). We guessed at the receiver's syncs and at
chunks on the host's goroutine. But staged files were already synced as they grew, and chunks are read and written elsewhere.

What nothing paced was the work *after* the copy. A store's files span the gaps between its ranges, so a new range overlaps their bounds,
though none of their keys. Pebble then puts it above them, and compacts it down at full speed, rewriting its neighbors on the way.
It can instead split the file that is in the way, without copying, if that is turned on.

A store with 1 GiB in six ranges took two more of 172 MiB each, with 20,000 small writes before each. Three runs, in memory:

| | MiB written by compactions meanwhile |
| --- | --- |
| As it was | 1,546, 1,635 and 1,237 |
| **Splitting at ingestion** | 480, 413 and 507 |

The small writes and their flushes account for some of both. The effect on p99 was not measured here, because the machine was far too busy.

Left as it is: a sender reads the range through the block cache, and may push hot blocks out.
