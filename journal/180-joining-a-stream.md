# How a stream gains a span

## The problem
A drill moved a span, and killed its new home 1.7 s later. The heir had one client's later write, to another span of the same
stream, and lacked its earlier one, to the span that had moved. The stated cut-off was honest; the prefix was not one.

We had written that "a newcomer does not hold up the others until all its ranges have answered". That is right for a copy that is being
seeded. After a move the newcomer is the standby already, and can be promoted. Remote reads were never affected: a copy answers
none until it has reached the watermark.

## Why the simulation missed it
**Its checker excused exactly this.** It compared two spans' losses only if both had a cut, and a standby that has yet to join has
none. We had copied the code's exception into the check, and neither was in the promise. The drills' checker knows only what clients
saw, so it could not make that mistake. The exception is gone.

The seeds also seldom lost a home within the few round trips after a move. They now hold up the new standby's copy and do just that. With the
stream's wait taken out again, seed 41 catches it, and no other of about the first 120.

## Four windows
Each has a story, which failed with "no prefix" before the fix.

| The stream ran on because | Now |
| --- | --- |
| It knew of the new standby, whose ranges had not answered | It waits for any standby. |
| Its cell had not heard of the move | The census, below. |
| Its cell had not heard of a new table | The same. |
| A seeded copy overflowed its backlog just as the directory made it the standby | A copy that was ever seeded holds the watermark until it is given up. |

We found the last by reading. A failover opens no window, since its spans have no standby until one is seeded and at the watermark. Nor
does a split: both halves go on from their parent's place in the stream.

## Telling a stream of what it has not heard
None of the others was built; their costs are *derived*.

| Option | Cost | Why not |
| --- | --- | --- |
| The new home serves once its stream has taken the span in | A round trip or two more in each move's stall | A home would stop because its standby is down. |
| The stream stops when the span is frozen | Nothing for the span | It stays stopped if the directory dies then, and two spans that swap homes wait for each other. No help for a new table. |
| Before each segment, ask the home's envoy for its map | A round trip on every lag, and on every write that waits | Paid always, for a rare event. |
| An answer names the map of the node that gave it | Nothing | That node may be a second behind the one that took the first write. |
| Call the newcomer a stream of its own until it joins | Nothing | No client can tell when that is. |
| **Before the span opens, its home leaves word in the stream's other ranges** | Two more commands in a row, inside the cell | Chosen. |

The word is a *census*: the sum of the epochs in the home's map. It goes through each range's log, so any answer that holds a later write
holds the census too, and a receiver takes no answer whose census is beyond its own map's. Unlike a cell's serial, it means the same in every cell.

The price: a span cannot open while another range of its stream has no majority. So the directory does not freeze a span
whose next stream is 3 s behind; without that rule a story's span stopped for as long as its neighbor did. And a standby that cannot place a new copy
now holds up its whole stream, which shows as lag.

After `cell vouch` for a live cell, epochs can go back, and a census would never be reached. So it carries its era, and
a map of a later era that has heard the home is taken to know enough.
