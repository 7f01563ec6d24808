# Loans as shares

## The problem
A loan touches every cell, lasts for hours, and must end on time. Whatever runs it will be killed halfway, asked twice, cut off
from a cell, or down on the end date. And the directory, its natural home, has no backup.

## Options
| | Why not |
| --- | --- |
| Change the node's pool in the cell's map | The steward would at once give it replicas, and a return would have to move them off again. |
| The command line tells each cell | A command that is killed leaves half a loan, which nobody knows was meant to be more. |
| The directory names every node, and steps through a list of orders | It needs 9,000 names and their health, far from where either is known. With the directory down, no dead node is replaced and no loan ends. |
| Two-phase commit over the cells | One dark cell blocks it, and it buys nothing: a loan that has most of its nodes is useful. |
| **The directory gives each cell a number. The cell picks the nodes, and keeps the end date itself** | Chosen. |

There are no steps to resume. The broker and every cell store the same short list of loans, any two lists merge, and each party
works towards its own copy. A loan's stage only rises, so a return cannot be undone by an old disk. It is the fleet map's idea again.

Safety is in none of this. "No node in both pools" is one rule in the cell's scheduler: it grants nothing on a node that has a lease
of the other pool. A loan can be wrong about everything else and cost only capacity.

## Does a dead node count?
A loan of 26 nodes is asked for because 26 are needed. So a node counts only while it is live, and one that has been silent for 12 s
is replaced, about when its tasks need somewhere to go. A dark cell's share moves after 20 s. We accept lending too many when a
healthy cell is cut off only from the directory: batch waits a little, and the alternative is checkout going short.

## What we got wrong
- The first lender stored its own table of nodes, beside the scheduler's. Two records of one fact would have had to be kept in
  step across a crash. It now stores only the list, and reads the nodes from the scheduler.
- To keep `loan create` quick, it did not wait for a cell whose last answer had failed. The first story refused a loan in a healthy
  fleet, because the broker had asked each cell a moment before it was up. It now asks again, unless the cell has been dark for 20 s.

## Measured
Three cells of 38 processes (24 checkout, 14 batch) on 20 cores, which other work kept at a load average of 250 to 290. The batch pool
was full, with 168 tasks that ignore SIGTERM, and checkout ran at 3,400 writes a second. Each loan was of 26 nodes (22.8%), with a 10 s grace.

| Seconds from the command | 1 | 2 | 3 |
| --- | --- | --- | --- |
| The loan is active | 12.3 | 12.2 | 12.2 |
| The checkout example is healthy on all 26 | 13.6 | 13.1 | 12.6 |
| Each has taken an order | 15.1 | 15.4 | 13.1 |
| From the return: it is returned | 2.8 | 2.0 | 3.5 |
| From the return: all 168 batch tasks run again | 3.8 | 3.1 | 7.6 |

The target is 60 s each way. A return is quicker because the shop exits on SIGTERM. Cells lent 9, 9 and 8 nodes, and racks 3 each but
for one. All 168 tasks finished with no retries allowed, nothing was repaired, and the books balanced. An earlier run on the same
machine placed its 26 orders one after another, and took 30.2, 20.8 and 14.3 s to the last.
