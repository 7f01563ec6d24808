# Admission

## The problem
With only a bound of 32,768 on each range's queue, a cell that was offered five times its capacity completed 17% of it, at a p99
of a second. And a node cannot be told its capacity: it is 86% busy at 16% of it, because spare time goes on small batches.

## Options
Only the last was built, so the objections to the others are reasoning.

| | Why not |
| --- | --- |
| A rate limit for each node | Nobody knows the rate, and it changes with the data. |
| One window of work in flight for the node | A range with two paused replicas would fill it, and stall its neighbours. |
| Refuse a share of requests, by a hash, adjusted by delay | It needs a control loop that finds the share, and a step to five times outruns that. |
| **A queue for each range, shed by age, and one batch size for the node** | Chosen. |

A range already had at most three batches undecided, so the batch size *is* a window, and one for each range. Equal windows
make ranges fair to each other with no accounting. Classes turned out to be a property of ranges too, for an adopted span and a
standby's copy are local tables of their own. So a lower class is only a pause between batches.

A queue sheds only once it has failed to shrink. The backlog that a new leader finds is long, but drains, and must be served.

## What failed
- **Shrinking batches to 8.** Late batches were made smaller, which made them dearer, and so later. Five times the capacity gave
  35%, and in `stampede` admission did worse than none. Our model had a cost for each request and none for each batch, so its
  tests passed. The floor is now 64.
- **Refusing on the host's goroutine.** We reckoned 0.3 µs for a refusal and let it go all the way to the queue. A standing queue
  now puts up a door, and a connection refuses what would not fit without allocating anything.
- **Reading ahead** (302) moved the wait into the socket, where no queue sees it. It is now skipped behind a door, unless rows
  are coming from the disk.

## The store's brake
Pebble stalls every write at 80 layers in level 0. From a quarter of that, each twelfth of the way to three quarters halves a
range's rate of bytes. We chose a fixed law over a feedback loop because layers answer in seconds, and a loop would swing. Halving
settles on any disk, with any number of ranges. A leader obeys its own strain or a majority's, never one follower's.

## Still wrong
The figures are in [5780](5780-measurements-that-newer-ones-replaced.md#overload-and-stampedes). What is admitted waits 130 to 160 ms at p99, and bystanders
of a greedy table lose a third of their requests. We think that equal batch sizes are not equal shares once the processor is the limit,
but have not shown it.
