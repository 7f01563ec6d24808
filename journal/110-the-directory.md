# The directory

> **Superseded in part.** [520](520-a-directory-of-nine.md) replaced the directory's shape.

## The problem
Somebody must decide where each span lives, for 27 cells, and may be interrupted at any step. It must also never be needed
for a request, and never do harm when it comes back knowing less than it did.

## Rules, not jobs
A drain could be a stored job with a list of steps. We store only a cell's duty and a few notes on each span, and one pure
function looks at every span and asks what comes next. A new leader, a repeated command and a command that overrules another
then need no code of their own. It runs on every report. For 27 cells one pass took 1.4 ms, and the row was 15 KB compressed.

Only a failover is sequential, because it has to wait out a lease, and even it starts again from what is stored.

## How many spans
| Standbys for each home | Spans in a table, for 27 cells | A neighbor's load when a cell is lost (*derived*) |
| --- | --- | --- |
| 1 | 27 | +100% |
| **Up to 6** | 162 | +17% |
| Every cell in the other regions | 486 | +6% |

Each standby is a stream, and each span is at least a range in two cells. Spans are never merged, so balance is loose: a cell
gets more only while it has under 80% of its share. Growing a model fleet through 1, 2, 3 and 6 cells gave 1, 2, 6 and 24 spans,
which is as few as its standbys need.

## A standby in a failed cell is kept until it is replaced
Dropping it at once would free the home's outbox sooner. But if a region is lost, the span's home may be dead too, and the
standby that we dropped may be in the one cell that comes back. The story `obstacles` does just that.

## A directory that may have been restored
An old disk looks like a clean one, so a restored directory would renew a home that it had replaced. It therefore waits for each
span's followers to show it their maps. Doing that at every election would stop homes whose standby is dead, just when the directory's
renewals matter. So the row lists the processes that were running while it was trusted, and a leader that finds itself there
inherits the trust. On real processes we put all three disks back to before a failover, and later wiped them. Both times the
cells gave it the map again, with the right epochs.

What is left: a restart of all three while a standby is dead stops that standby's spans, until `cell vouch`.

## What we got wrong
- **Balancing split a span for ever.** During a partial failover the fenced cell's spans counted toward nobody's share, so every
  other cell was short by the same amount, and no span was ever narrow enough to close a gap of zero. Five of 200 seeds found it,
  and none of the first eight.
- **The directory could reach no cell, and nearly everything worked.** Its node had not been given the map, so each call that it
  made timed out. Reports carry the same news a second later, so tables, drains and failbacks all went through. We noticed because
  every status took 0.7 s, which was a timeout. The model now delivers calls only to cells that the node has been told of.
- **A report from 3 s ago does not show that a cell is up.** A drain given just after a kill was accepted, and froze spans for
  nothing. It now asks the cell first.
- **A seed between two live cells can be hopeless.** With the link between them cut, both reported, the seed stayed at 0%, and it held
  up every waiting write. It is now given up after 15 s without a renewal, and tried elsewhere.

Of six bugs that we then planted by hand, the tests missed one: upgrading a broken stream's copies one by one. In the model all seeds
took equally long. They no longer do.

## Moves
With 80 ms round trips and 0.1% loss in user space, at 2,000 writes/s on a badly overloaded machine, eleven moves under load took
0.37 to 0.76 s from freeze to new epoch. The longest stall that a client saw was 0.85 s, and the books were right. One run.
