# A watermark inside an entry

## The problem
A remote read states a watermark, and a failover a cut-off: every write with a version up to it is there. The first drills between
cells showed reads that lacked such a write: 1 and 8 in two runs, and up to 304 on a machine that was short of cores. Often the
watermark was the missing write's very version. Once it was 10 ms past it.

Streams carry whole entries, and an entry is stamped when it is sealed, after the writes in it have their versions. The standby
had every *entry* up to the watermark, and its prefix was true. But a watermark that fell between a version and its entry's stamp
said too much. It could get there in four ways:

1. A pull that shared a batch with writes closed the range after their versions, and before the batch's own entry.
2. An answer that was full ended just before the next entry's stamp.
3. The watermark came from one range, and fell inside another's entry.
4. A standby's range showed the stamp of its last shipment, though two of the home's ranges may feed it.

We fixed three, and thought that was all. The fourth shows only when the copies' ranges differ, as after a move: 3 reads in the
next drain, and 9 in a chaos run.

## Options
| | Why not |
| --- | --- |
| Say that a watermark is no version | Users have only versions to compare it with. |
| Cut entries by version | Retry records have no version, and must go with their writes. |
| Lower the cut until it is inside no entry | Entries of different ranges overlap in chains, so a busy stream might never find a gap. |
| **Cut as before, and state a watermark just below the first version that is still to come** | Chosen. |

It costs one parse of one entry for each range in each segment. No run since has shown the fault, in over two million calls.

## What is left
Salvage from a backlog that has overflowed picks rows by version, against a cut that is still an entry's stamp. A write whose entry
straddles the cut would be dropped and not listed. No drill has shown it. The chance for one broken stream is about the share of
time that entries cover, at a microsecond for each write: 0.1% at 1,000 writes a second, and 10% at 100,000 (*derived*).

**Fixed since.** With its cut, the heir now reports each entry that straddles it: its positions and its first version. Our first
fix reported one lower version for the whole span, which would have listed other ranges' surviving writes as dropped.
