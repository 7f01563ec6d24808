# A wrong clock dated carts (shown-15, known-21, client-83)

**Found by** independent tests of the known defects and of the clients. A node or a whole cell that had just started with wrong clocks made ids that were refused, holds that lasted an hour or a year, and orders that were placed a year ago.

**Cause.** A cell checks the date of a request id, and the client then corrects itself. Nothing checks a cart's dates, and they were taken before anybody had been asked the time. That happened in two places.

| Where | Fix | Test |
| --- | --- | --- |
| A node served carts before it knew its cell's time, or another cell had confirmed that. | Such a call waits up to 2 s for the first, and is then refused. Calls wait for the second during 3 s, once. | `TestACartIsNotDatedByANodesOwnClock` |
| A client dated its first cart of a cell before it had connected to that cell. | It hears that cell's time first, once. | `TestAWrongClockDoesNotDateTheFirstCartOfACell` |

To have the shard bound a hold's end would add an operation to every hold, and do nothing for ids, which no shard sees being made.

**Cost.** A client's first id or hold in a cell takes one more read, or up to 1 s if that cell is dead. A node that restarts and hears no peer refuses carts as `not_ready`, where it used to pass them on.
A cell that starts ahead and reaches no other goes by its own time, as [the assumptions](../../docs/promises/assumptions.md#of-clocks) say.
