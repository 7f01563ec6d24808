# A whole cart in the shopper's own cell

## The problem

A dead machine stalls checkout for 20 ms. But a dead cell stops 86 to 92% of all carts in a fleet of three, because keys hash over every cell. A healthy cart takes 205 ms,
every shop must write its own saga, and in a trial by users a failover left nine confirmed orders with no stock.

## The options

These figures are from a simulation made for the design, which is not in the repository. It had a million items, 98% of them with 1 to 50 units, Zipf demand,
1 to 5 lines of 1 to 3 units, regions 80 ms apart, and no holds. Its catalogue was invented, and its ranges had no queues. Triples are for 3 / 9 / 27 cells.

| | 1. Escrow, one shard a cell | 2. Two-phase commit in a cell (argued only) | 3. Reservations at each item's home |
| --- | --- | --- | --- |
| Carts that stay in their cell | 56 / 50 / 41% | As 1 | 10 / 2.5 / 0.8% |
| Median, ms | 5 / 177 / 256 | As 1 | 336 |
| Commands for a cart | 1 if local; mean 3.9 / 4.3 / 4.5 | 8, plus the fetches of 1 | 8 |
| Placed, with another cell dead | 73 / 87 / 94% | As 1 | 10 / 59 / 84% |
| One flash item | Grows with shards | Needs shards as well | One range |
| New in the core | One condition | Intents, transaction records, recovery | A coordinator |

We chose 1. Design 2 needs all of its transfers and changes every read path, for five points of locality over two shards a cell. Design 3 contains no failure, and can oversell unless it waits for standbys.
The idea follows O'Neil's escrow, Balegas's bounded counters and TigerBeetle's pending transfers. [The format](../internal/model/inventory/FORMAT.md) has the protocol.

Its limits:

- The long tail cannot be local without notice: a fetch takes about 330 ms. So a shop should hold items as they enter the basket. No design could keep more than 87% of these carts in their region.
- In nine cells, 1, 2, 4 and 16 shards a cell give 50, 45, 39 and 27% local carts.
- A unit leaves a place only once that place's standby has the debit. False `unavailable` was at most 0.001% when healthy, 0.9% with standbys 0.5 s behind, and 60% with them 3 s behind. So the items' homes need a stream of their own.
- On the real server, a cart of three lines cost 0.27 to 0.49 times the CPU of its four separate writes. Scaled from that, a shard takes 14,000 to 27,000 carts a second. It never splits, and at the peak it grows by 6 GB an hour.

## Three additions

**A shard reopens by itself.** The steps are those of a person's reopening, so any number may run at once. Two more rules were needed: a silent old cell has not shown that it dropped nothing,
and its copy is freed only once `settled` is on the standby.

**Finished carts move to an archive.** To copy a cart, wait for the archive's standby, and delete it if it is unchanged is not enough. The model shows both faults:

| Without | What happens |
| --- | --- |
| A seal before the copy | An order is copied, canceled and copied again. The first copy arrives late, so the archive says that it is placed, and its unit is sold again. 11 steps. |
| Waiting for the seal to reach the shard's standby | The order reaches the archive, the shard fails over, and an operator accepts the loss. The order then stands, with no stock. 9 steps. |

The price is that an archived order cannot be canceled, and that each cart is written once more. To cancel in the archive would need a transfer of units between two tags for each cancel.

**Ids are dated.** A shard keeps a horizon, raises it in the transaction that deletes a cart, and takes no new cart dated at or before it. A cancel of an absent cart must check it too, or its row hides the archived order.
The horizon follows the dates of archived carts, and not a clock: an archiver whose clock was a year ahead would otherwise stop the shard for a year. Names sort by date, so archiving needs no index.

## What changed while it was built

- **A driver must not retry an unknown outcome.** An attempt can be applied in the old home and dropped. A retry with the same request ID then finds the shard closed, which promises that nothing was taken, and the replay brings the cart back.
  So the protocol makes its own retries, and answers `unknown` once a write is in doubt. It then needs no request IDs, and a cart writes no retry record.
- A cart is guarded by its value, not its version. A replay gives rows new versions, and two cells' clocks could give two values the same one.
- `sold_out` comes only after one more attempt at the write. Otherwise a late attempt with the same id could take the last unit during the count, and its own cart would be called sold out.
- A change of stock keeps a row for its request ID. The store's retry record would also remember a removal that failed before the units had been recalled.
- A recall asked only for the need of the cart that ran it. With 800 carts at once for 500 units, that took 20,033 commands in the shards. Asking for the demand of all waiting carts takes 12,937, which is still 16 for each cart: every waiter tries again after each grant. A flash sale may need better.
- The first guess was that the condition needs a way to tell a client the loss epoch. It does not: whoever reopens a shard has the map. So no result gained a flag or a code.

## The loss epoch, and adoption

Every epoch that does not begin with a move is a loss epoch. That is one rule in the directory, so it covers a failover, a forgotten cell's spans, and whatever is added later.

It also covers an adoption, since the adopted home lacks acknowledged writes and would sell their units again. But the shard cannot then be reopened by a replay, in general. A failover drops a suffix that no transfer has relied on,
and a home on old disks may have lost returns that were delivered. Its old standby lists rows, but not deletes. A salvage must therefore refuse after an adoption, unless the old standby proves that nothing was lost.
The same goes for a span that was given up and started empty. Both need a repair, which is not built. Nothing closes an item's home, so an adopted one can make units; an exact count then reports `damaged`.

One case has no way out but that repair: the old cell is lost for good in the middle of a replay. The whole salvage is read before the first write, so the reopener must die as well.

## What was run

| Check | Result |
| --- | --- |
| The model, eight scenarios in CI | 3.8 million states, no violation, 10 s of CPU. The scenario of transfers has the same 1,119,098 states as the design's own model. |
| Its six larger scenarios, for the soak | 24.9 million states, no violation. The archive with two carts, returns, accepted loss and two failovers was stopped unfinished at 6.5 GB, so the soak gives it one failover. CI has two failovers with one cart. |
| Its wrong variants | All 26 are caught: the design's 15, a home on old disks, 3 of reopening, 3 of the archive, and 4 of dated ids. |
| The real protocol over the real evaluator | No violation in 10,000 seeds. CI plays 100. |
| Mistakes planted in its commands | All 17 are caught. The slowest, a return that does not wait, needs 85 seeds. |

Neither has Raft, streams or a real salvage in it. One story in the full simulation has: it drops two orders in a failover, and gets them back. No latency or share of local carts has been measured with this code.
