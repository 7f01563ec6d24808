# An inventory that goes back around its failover

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/sim -run 'BelowItsMark|ExcusesNoCopyOfAnInventory'`

The merge left two wrong answers (journal 6140). Each got a story first, and each story failed.

## An old home that lacks its dropped orders
A shard's old home was put back to disks from after the cut, and before the orders that the failover dropped. It listed nothing, so the shard opened and could sell their units again.
The directory had a mark of those orders. But the old cell dropped a span's marks with its epoch, and only a home checked them.

| Option | |
| --- | --- |
| The promotion copies the mark into the retired copy's record | It reads another row within the failover, and misses whatever the old home wrote while it was cut off. |
| A retired range checks marks when it is assigned, and stores that it is below one | The check and the listing would be two commands, and a restore can come between them. |
| **The marks last as long as the copy, and each page of the listing checks them** | Chosen. Nothing new is stored. The retired copy also marks its last write, as soon as it reaches the directory. |

A cold home opens without marks after a short wait, because it can still close when they come. A reopening cannot be undone, so the listing waits for them.
That costs time only if the old cell's span manager starts while the directory is out of its reach.

## A loss that was accepted for another span
A failover gives one line of figures for each cell that takes over. A gap in any span made that line unknown, and every span that went there was then held to no watermark.
That suits plain tables, since the operator was promised nothing more. But units must balance whatever the figures say, and stock has a stream of its own, which had lost nothing.
In the story the cell was restored as it was promoted, and served stock without a delivery that had waited for it.

| Option | |
| --- | --- |
| Never excuse an inventory's span | After a plain power cut of the standby it would need an adoption and then a repair, although it has lost nothing. |
| Excuse every span only by its own loss | Simplest, but a plain table would need `cell adopt` for a loss that its operator had just accepted. |
| **An inventory's span is excused only by its own gap, or its own cold start** | Chosen. |

## What no party can know
- The old home took orders while it was cut off, and was restored before it had reached the directory again. That is a restore of every copy of a write with no mark, which the assumptions exclude.
- A standby of stock was restored before the failover, with its home gone. It sees what it would after a power cut, so the failover calls the loss unknown, and only an operator can accept that.
  Both copies have then lost the write. P24 now says so.
