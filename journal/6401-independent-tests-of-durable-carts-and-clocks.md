# Independent tests of durable carts, clocks, cuts and restores

Two tests used real processes and only the public interfaces, on crowded cores. One sold 68,404 carts through 13 failovers, in 21 minutes.
The other made about 112,000 calls: 34 fleet-minutes each on clocks and on cuts, and 9 to 12 each on per-cell tables, the salvage of jobs, restores and a new directory.
Neither lost a write that had waited, or oversold.

| Found | Cause | Done |
| --- | --- | --- |
| A customer's key read as missing while its delete was unconfirmed. | A deleted row has no version. | Fixed ([6320](6320-durable-inventories.md)). |
| `inventory reopen` exited 0 for a dead cell. JSON took an add with no amount. | Nothing asked the shard, or checked the field. | Fixed. |
| Every hold expired when most of a fleet started with its clocks ahead. | The keeper went by its node's clock, where ttls go by the range's time. | The range confirms the time, with the condition `IfReached`. |
| One cell's wrong clocks ended the holds of healthy cells. | A client dated every cart by its latest correction, from any cell. | It goes by the cart's own cell. |
| A shared table that was dropped and restored applied retries again. | A stored id includes the count of drops. | A restore moves each id to the new count. |
| Streams went round a cut only once. | An idle link stayed relayed, so its cell never seemed silent. | Only direct links count. |

## A hold in a cell that is behind

Such a cell refuses a ttl, but takes a hold, which ends early once its clocks are right. We could refuse holds whenever the time is in doubt. But any step of the clocks would then stop checkout
in that cell, perhaps until an operator came, and an early end only sends the shopper back to the cart. To date the hold by the latest possible time would lock its units for as long as the step. So it stays a limit.

## What remains

- A durable shard cannot be made plain while its standby is dead.
- A resumed restore does not count the keys that it skipped.
- After a cell has started ahead, cut-offs are printed that far ahead.
- A new per-cell table gets a part for a forgotten cell.
- After a restore into an emptied table, a retry of a later write is answered as a duplicate, although the manual says that it is applied.
- A cart is bound to a shard, and not to a customer, so a shop must check who owns it.
