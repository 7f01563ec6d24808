# Redis GETs were stored on every disk

- Bug: wire-1
- Found by: an independent test of the clients
- Tests: `TestAGetBesideWritesOfItsTagIsNotStored`, `TestALongPipelineOfSmallReadsAndWritesSharesRoundTrips`

30,000 GETs of 100 KB, beside a counter with the same tag, left 942 MiB on each node and filled its disk.

A lane joined the commands of one tag in one transaction. A range stores its whole answer to a transaction that writes, values included.

Reads of values and writes now go in separate batches. Commands of different connections pass each other, so those batches are still large. A single pipeline that alternates would take a round trip for each command.
So it may mix them once its lane has had eight batches of reads, with no value over 256 bytes.

We considered sharing the values in the store, as for failed conditions. That still stores each value that is read once, and a record that lost its value could not say that its write was applied.

**Cost.** A command on a busy tag may wait for one more round trip. A pipeline that alternates between writes and larger reads of one tag takes one for each command. We measured neither.
A long pipeline of small values can still store one batch of large ones.
