# Reopening a shard by itself

## Where the actor runs

The design put it beside each span manager. But that goroutine renews the cell's leases, and would archive the carts of all the cell's shards. It also stops with the metadata range.
So it runs on the leader of each shard's range, where its reads are local, and on the goroutine of the streams' receivers. It stores nothing of its own.

## Which copy to replay

The protocol needs the first failover since the shard was last open. A span records only its latest loss epoch. The first guess was to take the oldest retired copy that is later than `settled`. That is wrong in two ways:

- An adoption before or after that failover leaves no such copy. The home may then be older than its last reopening, and a replay would undo later sales.
- A new cell's shard has `settled` 0, and so has an old shard whose every write was dropped. Only the second must wait for an old cell.

So a failover of a shard's span records the loss epoch before it, and a cell's record has the loss epochs that its shards inherited. The actor follows that chain from `settled` to the present. If a link is missing, the shard needs a repair, and `--accept-loss` is refused too.

A backlog that has overflowed is not replayed, since the rows that stand in for it show no deletes. To compare the two copies row by row would recover those orders too. That is not built, so after an overflow a person must accept the loss.

## Keeping the old copy

| | |
| --- | --- |
| The actor tells the directory that a shard is open, and the map records it | It is more stored state, which a restored directory can lose or keep wrongly. |
| **The directory asks the shard when it is told to forget a copy** | The command is refused while the shard's home is down. |

## The rate of archiving

A shard may take 5,500 carts a second. These are single runs on a busy machine, with 20,000 carts of 250 bytes, two cells 80 ms apart, and the whole fleet on three cores. Every cart was read back.

| | Carts a second |
| --- | --- |
| One batch of 100 at a time | About 220 |
| Rounds of 6,000, whose batches wait for the standbys in parallel | About 4,000 |

## A stream for the stock

The items' homes have their own streams, as jobs have. Unlike those of jobs, their pulls share a connection with the data's, because a class of connection is chosen by the copy's ID, and released copies use the whole range of IDs.

So they help fully when the orders' stream is held up at either end, and only partly when the link is the limit. In the simulation, with orders at three times the rate of a link of 2 Mbit/s, 18 carts in six seeds were all placed.
But most took 1.1 to 2.0 s, and two took 4.2 and 6.2 s. The story allows 3 s, so it is marked as a known bug.

## Tests

`TestStoryAShardReopensByItselfWithItsDroppedCarts` replaces `TestStoryAShardGetsItsDroppedCartsBackFromASalvage`, in which the story itself replayed a salvage into a plain table. It has the same checks, on a real inventory.

`TestStoryANewShardOpensInASpanThatWasFailedOver` first failed at seed 7. A count met the new shard while it was frozen for its move, and answered `unavailable`, because the story's driver gave up on `not_home` and `no_lease`. It now tries again, as the client does.
