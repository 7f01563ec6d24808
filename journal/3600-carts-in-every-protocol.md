# Carts in every protocol

## The problem

The inventory protocol ([3150](3150-a-whole-cart-in-one-cell.md)) was a pure package that no user could reach. The Go client now drives it, and the command, gRPC, JSON and Redis translate to that client.

## Decisions

**A write is sent at most once while it is in doubt.** The client's own retries rest on request IDs, and a cart has none. So its queue ends such a write as unknown at the moment when it would send it again, which is when it has found the new leader.
The protocol then retries under the cart's own guard. A refusal for load ends the call, since the protocol's retries would bypass the client's retry budget.

**The layout comes with a lookup of routes,** if the client asks for it. A row in the inventory would have one home, so a new client could not start while that cell was dead.

**New ids follow probes.** While ids are being made, a client reads its own shard's `open` row five times a second.

| Option | Why not |
| --- | --- |
| A read for every id | It adds a round trip to every checkout, and each caller would wait out a silent cell by itself. |
| Learn only from carts that fail | The first news of a silent cell comes with a caller's timeout. A gateway that only makes ids would never learn. |

A shard that refuses for load keeps its callers, or one cell's overload would spread. One that is silent for 300 ms loses them.

**An archived order can be canceled.** Shops cancel orders that are days old, and `cart_archived` left the order standing as placed.

| Option (argued, not measured) | For | Against |
| --- | --- | --- |
| Cancel in the archive | The shard stays bounded. | Units move between two tags, so a caller that dies needs recovery. |
| Copy the cart back to its shard, and archive it again | The same | Copies of a cart then differ. It needs guards against a late copy, a late delete and a late cancel. |
| **An empty row in the shard, written with the freed units** | One transaction, and archiving is unchanged | The row is never deleted. Its key has about 50 bytes, for each order that is canceled after `--keep`. |

The simulation of the real protocol covers that row, and catches a planted cancel that ignores it. The exhaustive model does not have it yet.

**Redis runs one connection's cart commands in turn.** Any two may depend on each other through an item's stock, and a pipeline promises order.

**The example with a saga stays,** as `examples/saga`. The loan drill and the test of the runbook's salvage script use it unchanged.

## Figures

`BenchmarkCarts` in `cmd/cellstone` makes an id and places a local cart, in three cells of three nodes that share a quiet machine of 32 cores. These are the ranges of six runs of one second each.

| | One caller, 3 lines, ms | One caller, 20 lines and 64 KiB, ms | 64 callers, 3 lines, carts a second |
| --- | --- | --- | --- |
| Go | 1.3 to 1.5 | 2.3 to 2.7 | 14,500 to 16,000 |
| Redis | 1.6 to 1.9 | 2.8 to 3.8 | 12,400 to 13,700 |
| JSON | 2.3 to 2.9 | 4.9 to 6.9 | 6,400 to 8,600 |
| gRPC, on one connection | 2.9 to 3.4 | 5.0 to 9.3 | 3,400 to 4,000 |
| The command, run twice | 46 to 58 | 48 to 53 | 340 to 400 |

The command takes no longer than `put`, and most of that is the start of its process. Among the others gRPC is the worst gap, and has not been profiled. Its callers share one connection, where JSON's have one each.

A throwaway program then began 500 carts a second from one cell, with a deadline of 3 s. The cells were 80 ms apart, and shared three cores of a busy machine. Nine carts in ten had only deep stock, and the tenth also an item of 1 to 7 units.
Afterward it read every cart and counted every item. There was one run of each kind, and none had a wrong answer or a wrong count.

| Faults | Placed | Sold out | Unavailable | Unknown | p50 and p99 with deep stock, ms | Of the others that were placed, ms |
| --- | --- | --- | --- | --- | --- | --- |
| None | 2,924 | 19 | 0 | 0 | 3.5, 15 | 149, 283 |
| Each of the cell's nodes killed and restarted, and one paused | 12,528 | 420 | 0 | 0 | 2.6, 17 | 132, 860 |
| The whole cell paused for 4 s, and later dead for 4 s | 12,124 | 258 | 341 | 138 | 3.5, 26 | 162, 2,708 |

New ids left the paused cell within 0.38 s, and the dead one within 0.48 s.

## What is left

- A fetch whose home is dead fails only at the caller's deadline.
- Ids and holds are dated by the caller's clock.
- Only the client refuses plain writes to an inventory's tables, so a program that was built with the released client can make them.
