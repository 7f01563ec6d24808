# A thread at a higher priority for the hot loop

## The problem
At the [festival](6760-the-festival-at-full-rate.md), the event loop of the most wanted item's leader got a third of a core, because it waited in the kernel's run queue.

## The trial
`66b28c64` locks a loop to its thread and sets that to nice -15, once the loop has been over 40% busy for half a second. It undoes both below 15%. `CS_LOOP` picks the variant.
Its `scripts/loop-trial` ran four cells side by side on a quiet machine. Each had 12 nodes on 4 cores, with their data in memory, and 90,000 writes/s for 15 s. One item was in 30% of the carts' lines.

| `CS_LOOP` | The loop | p99 in the first run, which was overloaded | p99 in the others (ms) | Writes per core-second in the others |
| --- | --- | --- | --- | --- |
| 0 | As today | 438 ms | 40, 18, 20, 19, 18 | 35,300 to 40,500 |
| 1 | Raised while busy. It keeps its share of `GOMAXPROCS` while it sleeps. | **68 ms** | 20, 22, 22, 17, 17 | 35,500 to 38,200 |
| 2 | Raised while busy. It sleeps in an ordinary system call. | 2,376 ms, and 110,000 errors | 20, 21, 19, 19, 17 | 34,800 to 38,300 |
| 3 | As 2, at the usual priority, which is all that a node without privileges can have | 2,490 ms, and 81,000 errors | 19, 17 | 35,800 to 37,500 |
| 4 | As 2, but every loop, and always | Not run | 50, 46, 30 | 27,200 to 29,000 |

Every answer was right. An earlier set of runs was lost, because the script put all four cells in one folder.

## What it shows
- **Raising every loop loses.** It costs 30% more CPU, and doubles p99. We suppose that Go's hand-over of a locked goroutine costs that.
- We expected 2 to beat 1, since the kernel wakes that thread directly. Under overload it was far worse than doing nothing, and so was a thread without the priority. So a node without privileges should not lock its loop.
- **Variant 1 may be the cure, but one run does not prove it.** In that run its busiest loops were 44% busy, against 71%. In the other five the load was too light, and few loops were raised.

So nothing was merged.

## What remains
- Run `scripts/loop-trial 0 1 0 1` at 130,000 to 150,000 writes/s, which takes 25 s a run on 32 cores.
- If 1 wins, merge it with no lock where `setpriority` fails. Check it first in the tests with real processes: they run as root on starved cores, where raised loops could starve their own load.
- Each node had a session, and so a scheduling group, of its own. Nice counts only within such a group. The processes of [one unit](6862-several-nodes-on-a-machine.md) share theirs, which may change the result.
