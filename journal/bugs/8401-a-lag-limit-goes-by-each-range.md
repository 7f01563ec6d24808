# A lag limit goes by each range, and not by its stream

- Bug: fleetrec-6
- Status: [fixed](9103-a-lag-limit-goes-by-the-whole-span.md)
- Found by: an independent test of fleets and their recovery

## How it showed

A table had a lag limit of 2 s, and its home was cut off from its standby. One write had waited for 10 s when a neighboring range acknowledged another.

## The cause

A range refuses by the age of its own oldest write that is not copied. So each quiet range takes writes for the whole limit again.
The simulation's check compares only the writes of one list, which is in one range.

## The attempt

`2b4c09e8` also refuses by the lag that the range states, which is its whole stream's. A stream at rest overstates that by up to 3 s, and a new leader does not know it.
So a write first wakes the stream, and waits up to a second to hear. The simulation's check then compares all the writes of a span without a keeper.

The script passed with it once, and so did the simulation's 43 stories with lag limits, carts, shards or stock in their names. **It is not merged,** for these reasons:

- No series of seeds and no drill has run with it. Every inventory's items have a limit of 2 s, so it changes when stock can be fetched.
- A range cannot tell whether any write waits elsewhere. It would refuse on an idle link that is cut, while a receiver restarts, and always where two round trips take longer than the limit.
- A table with keepers would still go by each range, and no range knows of the table's spans in other streams.
- `TestALagLimitHoldsWhileARangesTimeIsSlowed` fails with it, probably because its pulls never confirm a lag.

The receiver knows which ranges have a write waiting, but on a cut link it can tell nobody. An exact rule would need the home's ranges to tell each other.
