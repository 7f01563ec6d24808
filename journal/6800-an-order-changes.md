# An order changes

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/inventorymodel ./internal/lab/inventorysim`

## The problem

A trial as a new user returned one of three units with `stock add`, canceled the order, and had four on sale. An order's text was fixed, nothing stopped the cancel of a shipped order, and a cart had 20 lines.

## Where a change of an archived order lives

Most changes come days after the order, when it has left its shard. The units must move in the same transaction, so the write is in the shard.

| Option | |
| --- | --- |
| A row beside the cart that is never deleted, as a late cancel had | Every order is marked as shipped, so a shard, which never splits, would keep them all. |
| A count of the archive's rounds, which the write checks | It needs two more rows, and a guard against a failover that takes the count back. |
| A claim with a ttl, written before the archive is read | One more write for each change. |
| **The order becomes an ordinary row again, with the condition `IfAbsentSince`** | Chosen. The row `canceled/NAME` and all its special cases are gone, and the feed has the whole order. |

That the row is absent is not enough, since another change may have come and been archived. The archive now takes a copy only over an earlier version, and the delete checks that the row is as it was sealed.
The model catches the lack of each of those three. One old mistake, to copy a cart unsealed, is now harmless, and left the model.

`IfAbsentSince` can fail needlessly, about once in two tries for each 3,072 deletes that the shard makes during the read of the archive. The call then reads again.

A cart is now due for the archive by its id's date alone. Otherwise each changed order would lie at the front of every pass's scan for an hour, and a listing would have to remember it ([6801](6801-listing-and-importing.md)).

## Versions and repeats

- A version is a time, and not a count, so one that a failover dropped is not given to another text.
- An update that finds its own text, one version after the one that it named, is a duplicate.
- An update with no version does not write again after a lost answer if the order has moved on. It could undo the later change, so its outcome is unknown.
- The order keeps a digest of its first text, so a late repeat of `Place` is still a duplicate.
- Each return's request id stays in the order, in 16 bytes, and so never expires.

## 100 lines

To replace a hold of 100 lines with 100 others, while receiving their units, takes 414 operations, and a command had 128. Two transactions would break the promise that a failed hold leaves the earlier one.
So the protocol's own commands may have 512. Their limits in bytes are the same.

## What the seeds of whole fleets found

Of 100 plain seeds and 100 durable ones, with returns among their calls, three failed. None showed a lost order or a wrong count, though each ended before its books were checked.

| Seed | Cause |
| --- | --- |
| `TestCartSeeds` 64 | The directory was restored to before a cell joined, and the test's callers forgot that cell with it. It is the kind of seed 69 in [6320](6320-durable-inventories.md). |
| `TestCartSeeds` 42, and `TestDurableCartSeeds` 77 | A shard had a lossless adoption with an unread keeper's log, moved, and then asked for a repair. The guess, untested, is that the log's verdict is only in the memory of the shard's old leader. |

## What remains

- Those seeds are not mended, and have no marked test. Later changes gave seed 77 another schedule, which passes.
- With the race detector in all its nodes, on two cores of a busy host, `TestCartsInEveryProtocol` failed both runs that finished: a standby lagged, and an inventory took over a minute to start. It now makes one inventory fewer, and has run only without the race detector since.
- Redis has no commands for a return or an update, and a return cannot change a customer's keys.
- The outside checker and the drills send neither.
- A changed order is archived again with three commands of its own. The rate at which that keeps up was not measured.
