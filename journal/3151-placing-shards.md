# Placing an inventory's shards

## The problem

A cart is local only if its shard's tag, `{CELL/N}`, is homed in that cell ([3150](3150-a-whole-cart-in-one-cell.md)). But tags are hashed, and spans are shared out by size.

## The options

| | For | Against |
| --- | --- | --- |
| A new hash that puts a cell's tags together | One span for each cell | It changes routing in every client, and the hash is part of the disk format. |
| A table for each cell | No new rule of placement | Tables are few, and every new cell would need one for each inventory. |
| **One span around each tag** | Routing, moves, standbys and failover are unchanged. | Up to 6 spans for each cell and inventory |

The directory computes the tags' positions, and cuts the table halfway between them. It then keeps a shard's cell as the *origin* of its span, which is where a failback already sends a span.
So there is no new way to move. The origin is worked out again at each step, so a directory that has lost its notes still brings shards home.

A shard belongs to every cell in the map, whatever its duty. One whose cell is dead, drained or too small lives elsewhere, and works there.

## A new cell

The design was to split a span beside each new tag. But a restored directory finds a forgotten split again by halving (`giveUpFreedCopies`), and would need up to 64 splits to find one at an arbitrary position.
So a span with two tags is halved until they part. That should take two splits on average, and leaves some empty spans, which stay where they are. No old shard moves.

A new shard inherits the loss epoch of the span that it is split from, and is then closed until it is reopened.

## What is missing

No request can create such a table. It was tested only among the directory's model cells.
