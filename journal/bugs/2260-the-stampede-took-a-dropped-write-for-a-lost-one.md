# The stampede took a write that a failover dropped for a lost one

- Bug: review-2260
- Status: fixed
- What happened: `TestAStampedePasses` failed with `crowd_stock_not_conserved`, for a write that a failover was allowed to drop. The fault was the drill's.
- Test: `TestOnlyAFailoverOfItsSpanExcusesANeighborsMissingWrite` in `internal/lab/drill`
- Found by a random generator: no

## How it showed

With seed 904814328, on three busy cores, an item of north-1's shoppers had one acknowledged decrement and read back as missing. That cell was never lost.

## The cause

After the first scene, the directory split one of north-1's spans and moved the part with that item to east-2. The second scene then killed east-2 and failed it over.
The decrement is in the logs of east-2's three nodes and in no others. It is stamped about 60 ms before their last entry, and the failover stated a possible loss of 9.5 s. So the product did what it promises.

The crowd's audit excused a missing write by the cell that was first home to its key, and so did not allow for spans that move. It could fail CI by chance.

## The fix

After each failover, the drill notes the spans that have left a remnant in a lost cell. The audit also excuses missing writes in those spans. Every other key of a neighbor is checked as before, and a refused write that is present is never excused.

## Review

An independent review read this change and the new order of the waits in [1501](1501-the-stampede-drill-checks-its-premise.md). It did not run the drill.

The wait for lost tasks is where it was at 9fe74d7, directly after the wait for answers. The audit excuses only the keys of spans of the crowd's own table that have a remnant in a cell that the drill failed over.
In this drill only a span whose home was lost has one, and spans do not merge, so a neighbor's span is never excused for having had its standby there. Writes that were refused or invented are never excused.

Within such a span, the audit excuses a missing write of any age, and not only one within the stated loss. It always did so for the spans that a lost cell began with. The recorded clients' writes are checked against the stated loss.
