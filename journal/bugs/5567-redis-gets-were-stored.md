# Redis GETs were stored on every disk

- Bug: wire-1
- Status: partly fixed
- Found by: an independent test of the clients
- Tests: `TestAGetBesideWritesOfItsTagIsNotStored`, `TestALongPipelineOfSmallReadsAndWritesSharesRoundTrips`

30,000 GETs of 100 KB, beside a counter with the same tag, left 942 MiB on each node and filled its disk.

A lane joined the commands of one tag in one transaction. A range stores its whole answer to a transaction that writes, values included.

Reads of values and writes now go in separate batches. Clients that do not pipeline pass each other, so those batches are still large. Pipelines on a busy tag still mix the two: see [5572](5572-separate-batches-slowed-redis-pipelines.md).

We considered sharing the values in the store, as for failed conditions. That still stores each value that is read once, and a record that lost its value could not say that its write was applied.

**Cost.** A command on a busy tag may wait for one more round trip. A pipeline that alternates between writes and reads of one tag takes one for each command, if it is short or its values have over 32 KiB.
