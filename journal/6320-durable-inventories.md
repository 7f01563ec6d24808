# Durable inventories, and a customer's keys

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/inventorymodel ./internal/lab/inventorysim -run 'Durable|Mistake|Invariants'`, and `go test ./internal/lab/sim -run Durable`

## The problem

A failover closed a shard until its old cell came back or a person gave up its last orders, even if every order had waited for the standby. Nothing recorded that they all had.

## Where the setting lives

| Option | |
| --- | --- |
| The table's own `wait_remote` | Holds, expiries and receipts would wait too. And a promoted copy could not tell whether it has the orders from before the change. |
| The client's layout | It is up to 30 s old, so a plain order could slip in and be dropped with no replay. |
| **A row in the shard, which a plain order checks** | Chosen. A copy that has the row has every earlier order. A stale client pays one more local round. |

The model came first. Two carts through two failovers, with the setting changing at will, are 14.5 million states, and hold. It catches five wrong variants, of which two show why turning it off takes two writes.

## Showing only what is confirmed

| Option | |
| --- | --- |
| A read makes a write that waits | A reader's token cannot write, and an old order would be unreadable while the standby is dead. |
| Compare the row's version with the follower's clock | Wrong. An entry is stamped after its writes, and a stream's cut can fall between the two. |
| Keep a watermark of whole entries in memory | It lags by up to two round trips, and a new leader has none. |
| **The same comparison, less the versions in the backlog's next entry** | Chosen, as `IfConfirmed`. It costs one seek, and only while the range has unconfirmed writes. The feed uses it once for each page. |

Errors count as showing: `cart_ended` and `cart_id_reused` wait too. With no follower, every row is confirmed, since any later standby begins with it.

A write that fails still waits for the standby. So a durable `Place` reads its cart first, where a plain one guesses that there is none. Otherwise a cart held by another process would cost two round trips between regions.

We weighed letting `Place` leave out its lines unless the hold is older than the last failover. That breaks no program when the setting changes, but the error would first show during an outage. So lines are always needed.

## A customer's keys

They depart from the design in four ways.

- **They work in plain inventories too.** The design refused that because a replay lost ttls, and to carry the expiry was one field. So a shop can develop against one cell.
- **A cancel's operations apply only to an order.** A shop that gives up after `unknown` cannot know whether its counter was raised.
- A ttl is required. With a default, a cancel would have extended a day's limit to 30 days in silence.
- The order stores a digest of the operations, so a repeat with another payment is `cart_id_reused`, and no duplicate.

An independent test found that a key whose delete was unconfirmed read as missing. A deleted row has no version, so each change of a customer's keys now also writes a stamp, which such a read waits for.

## What the seeds found

Of 200 seeds of whole fleets, three failed. None lost an order.

| Seed | Cause | Done |
| --- | --- | --- |
| 18 | A new cell's shard began in a dying cell, and was failed over before it had the row. | It reopens the old way. P29 says so, and the checker holds only the first cells' shards to it. |
| 66 | The operator overruled a keeper, so the shard needed a repair, as designed. | Such a run now ends there. The random search of recoveries covers what follows. |
| 69 | A cell registered and was destroyed, and the directory was restored to before it. The checker asked for the shard of a cell that no survivor knew. | Nothing. |

## Speed

Three cells of real processes, 70 ms apart and with no keepers, took 1,000 durable orders a second: p50 150 ms, and p99 720 ms in the worst second of twelve. That is one run, on four cores of an oversubscribed host.
The command line took 126 to 180 ms, with or without a customer's keys.

## What remains

- The target is a p99 of 250 ms, and has not been shown.
- Seed 69 hints at a real gap: units that were granted to such a forgotten cell's shard have no keeper, and a check reports `unknown_cell`. It was not reproduced with a client that knows only what nodes tell it.
- The setting cannot be turned off while a shard's standby is dead, as in a fleet of two cells, since that standby would still reopen with no replay. A generation in the row, which a reopening compares with the map's, should allow it.
- Redis has no commands for a customer's keys.
- No drill plays a durable inventory.
