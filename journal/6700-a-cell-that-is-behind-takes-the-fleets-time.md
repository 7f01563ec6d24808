# A cell that is behind takes the fleet's time

- Repeat: `go test ./internal/lab/sim -run 'ClocksAreBehindDates|EveryClockNearIt|ACutOffIsATrueDate'`

## The problem

[6210](6210-no-key-expires-by-an-unchecked-time.md) let the cell time follow clocks that were behind. What such a cell dated ended early once they were put right.
In a story, a cell that was 45 s behind gave a key 25 s, and it expired at once. A cell that was an hour behind refused every ttl, and so most orders, although three other parties knew the time.

| Option | Why it won or lost |
| --- | --- |
| Refuse ttls from 2 s behind | 6210 tried it. A failover to such a cell stops checkout. |
| Give each range the others' time as a lead | A standby gives its lead up, and holds, tokens and dates would still be wrong. |
| **The cell time itself takes the others' time** | Chosen. It is what a cell that starts ahead already did, and it removes the limit of a minute. |

A confirmed cell now holds a step back off, as it does a step forward, and small steps count together. It keeps its time only while more of the other cells' *clocks* agree with that than with its own.
Their times would not do: in a fleet that was ahead and is put right, every cell would hold the others up for ever.

To move forward expires keys for good, so a cell that starts behind needs two confirmed witnesses, or one and an answer from everybody. With less it is in doubt.
A start that is unconfirmed sets no ttl at all now. It used to if its clocks were behind its stored time, since nothing then seemed to have passed.

A node takes a step back from a peer only if that peer's time is confirmed. If it followed any peer, a node that had gone back and one that had come forward could undo each other without end.

## Holds

The caller dates a hold, perhaps seconds before the shard takes it, and a gateway may do so before its cell has heard the others. So the write now has the condition `IfBefore`, whose failure gives the range's time, and the hold is dated again.
The bound is a tenth of the hold plus 2 s, as for a ttl. With 2 s alone, a shard whose queue is that long would run every hold twice. It adds one check to a hold, of a row that most holds already read. That was not timed.

`import` uses the same condition, so each row is judged by its own home. `Table.Now`, which no release had, is gone.

## Cut-offs

A cut-off is a reading of the ranges' clocks, which never go back. A story printed one 34 s after its home had died.

| Option | Why it won or lost |
| --- | --- |
| Keep an unconfirmed time out of the versions | Quiet ranges would then be hours apart, which breaks the order of a standby's prefix, and a restored cell could give a version twice. It would not help after a wrong `accept-time`. |
| Print no cut-off later than now | It is still wrong once the true time has caught up. |
| **Print the date up to which the lag shows everything to be copied, if that is over 2 s earlier** | Chosen. With an unknown lag, the stream's stored marks have that date. |

A backup stores the date beside its cut, by the lead of the range that set the cut.

## Tests that changed

Many stories put a restored cell's clocks back, in order to reuse versions. The other cells would now put that right, and the stories would test nothing. So they call `setTimeBack`, under which no other cell vouches for its time.
The random faults do that for half of their steps back. `TestStoryVersionsRiseThoughTheNewHomesClocksAreBehind` has an operator accept the step. One case of `TestOtherCellsSettleTheTimeOfACellThatStarts` demanded the old doubt.

A second reading of 6210's changes to tests found each as strict as before. But `TestStoryLagGrowsOnADeadLinkWhateverTheClocksSay`, which it did not change, had become weaker: its steps of 30 s ahead were held off. An operator now accepts them too.

## What cannot be known

- A cell that stands alone, or a fleet whose clocks are all behind, dates by those clocks. So does a confirmed cell whose monotonic clocks stopped too, since it asks nobody.
- While no cell can settle the time, a hold is dated by the earlier one. To refuse it would stop checkout until an operator came, and the later time could lock its units for a year ([6401](6401-independent-tests-of-durable-carts-and-clocks.md)).

## What remains

- A caller whose clock is ahead, by less than the 30 s at which it is corrected, makes a hold end that much late.
- A cut-off that is converted is as early as its lag is overstated.
