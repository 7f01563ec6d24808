# Leaders go by all their work

## The problem
At the [festival](6760-the-festival-at-full-rate.md) one node led a copyset's home range, its standby range and often a receiver, while 20 of 30 nodes led nothing.
A range's load was its clients' commands. A standby has none, so it never split, and `addLeader` skips a range with no load. Segments then waited 0.5 to 2 s for that one leader.

## What changed
| Change | Why this form | Evidence |
| --- | --- | --- |
| Each row that a stream changes counts as a command, and so does each KiB that a receiver or a keeper stores. | A report has them apart from commands (`Streamed`), so that the status still shows clients' requests. A backfill's rows are left out: a split is never undone, and a backfill ends. | The story `standbys_follow_load`. On two real cells with `--split-load=600` and 3,000 writes/s, each standby split in three. |
| A loop that is over 60% busy for two windows of 2 s gives its node a capacity, and its leaders are spread until each is at half of that. | Before, only refusals taught a capacity. The node divides its own work by its own busy time. The controller cannot: after a hand-over it has the new load beside the old busy time, and would learn a third of the truth for an hour. | Unit tests only. |
| A leader of a range that one tag dominates, with over half a leader's limit, hands its other ranges over and is given none. | Counting such a range twice was simpler. But whether one tag dominates is sampled, and a load that flickers would move leaders back and forth. | A unit test only. |
| `Even` plans with the capacities of the latest plan (stress-16). | The planner runs without the lock that a status holds, so the plan carries a copy. | A unit test. |

**The weights are estimates, and no gain has been measured.** A streamed row costs less than a write and more than a read. The KiB comes from 6760's 20 to 60 ms for 4 to 16 MB.

## Growing a busy cell: not fixed (stress-17)
We played it in the controller's model: three nodes with 480,000 commands a second, and then three more. A fresh cell of six has 6 ranges in 2 copysets.

| Rule | Ranges | Copysets | Replicas copied |
| --- | --- | --- | --- |
| Today's | 15 | 7 | 11 |
| No split for load within `--steady-after` of a range's move | 11 | 6 | 11 |
| That, and a new node waits for a range that has begun to leave its copyset (`b3da9bf6`, with the story `growth_under_load`) | 11 | 4 | 13 |

Neither was kept. The second also made a quiet cell's growth from 9 nodes to 30 take 43 s in place of 27.
We had guessed that the splits scatter the ranges. They only add to it. Each domain evens itself out alone, and each new node takes whichever range can move at that moment.

The cure is to balance whole copysets. Give a range a destination of three nodes, count it there, and move it one voter at a time. That also needs a wait after a node joins, or the first of three new nodes is filled before the others are known.

## What remains
- Measure the first three changes at the festival's rates. Moving a receiver's leader costs its stream 2 to 5 s of lag, once.
- On a machine short of CPU, loops look busy because they wait for it, and more leaders cost more rounds. Only a node that is found sick is exempt.
- A standby's middle is sampled from its last 1,024 rows, which may all come from one of its home's ranges.
- stress-17, as above.
