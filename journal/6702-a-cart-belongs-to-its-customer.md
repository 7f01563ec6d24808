# A cart belongs to its customer, and an add of 0 is no bug

## Whose cart

A cart was bound only to a shard ([6401](6401-independent-tests-of-durable-carts-and-clocks.md)). With one shard in a cell, any customer could place or cancel another's cart, and a cancel then lowered the wrong customer's limit.
Our own example guarded its cancel with a key, and let anybody read or hold another's cart.

| Option | Why it won or lost |
| --- | --- |
| Store the name in the cart's row | A new id has no row, so whoever used it first would own it. It costs up to 200 bytes in each row, the archive and the feed. |
| Put the name in the id | Ids appear in URLs, and names may be addresses. Every key of a cart would grow. |
| **Make 40 of the id's 64 random bits a hash of the name and the rest** | Chosen. Nothing is stored or read, and it holds through replays and restores. |

An empty name is an error, and never means the shop: that is what a missing login looks like. So the field is `optional` in gRPC.

The hash has no secret. Somebody who knows another's id, and may choose their own name, could find a name that matches it in about 10¹² tries. A customer can also make up ids for their own name, in any cell, so the example still checks the cell.
Two ids of one customer from the same microsecond are equal once in 500,000 times, with 32 shards.

## A gRPC add with no amount

In `8defe093`, `by` is a plain `sint64`, so a program that adds 0 sends the same bytes as one that forgot it. That release documents that gRPC refuses 0 only beside a bound.
To refuse it always would break each program whose amount can be 0, and no new field can tell them apart. The answer is the true sum, and nothing changes that was not asked for. So it is no longer listed as an issue.

## What remains

- Redis has no commands that name a customer, so its calls are the shop's own.
- The feed and the archive cannot say whose an order is. A shop puts that in the order's text.
