# Where a shard begins

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/multicell/directory -run 'Inherits|NoShardBegins|ExcusesNoLoss|ComeAmid'` and `go test ./internal/lab/sim -run TestHastyGrowthSeeds -seeds 100`

A new cell's shard begins in a span that exists already, and that may have been failed over. It must not wait for the orders of such a failover, and must wait for those of every later one.
The directory drew that line when the *cell* registered. Independent tests found shards that begin earlier and later than that ([bugs/8501](bugs/8501-a-cell-added-near-a-failover.md)).

## When the line is drawn

| Option | |
| --- | --- |
| At registration, but not for a restored shard | It closes the loss, and leaves the needless repair. |
| The shard stores that it has begun, and takes no cart until its standby has that | It needs no record in the map. But released clients take a missing row `open` for an open shard. |
| When the shard enters the layout | Nearly right, and my first plan. Registration is stored by two cells before it takes effect, and this moment is not. A restored directory could draw the line a second time, after failing over the only cell that knew of the first, and that had the shard's orders. |
| **The same, unless the directory may have forgotten the entry** | Chosen. It cannot have if this leader registered the cell, or if it has heard every cell in this era. Otherwise the line stays where it last was, so the shard waits or asks for a repair. |

## A shard that would begin in a dead cell

Its keeper cannot make it durable there, so after the failover nothing shows that its orders waited.

| Option | |
| --- | --- |
| Open a shard that has no row `durable` if it began while the inventory was durable | Every order then waited. But the feed withholds by that row, so it could have shown an order that the failover dropped. |
| Do not admit the cell | No new state, but it could take no standby and no drained span either. |
| **Admit it, and let its shards begin once the homes of their spans answer** | Chosen. The failover then comes before the line. |

The cost: a cell that is added beside a dead one takes no carts until that one is back or failed over, and status says so. Before, it took some, and refused the rest.
A home that dies within about 3 s of the entry still leaves the shard to P26, as P29 says. A fleet that is not finalized does not wait, because an older directory would never let the shards begin.
