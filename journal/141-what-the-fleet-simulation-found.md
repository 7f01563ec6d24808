# What the simulation of fleets found

The first 80 seeds had 34 failures. After the first fixes 4 of 100 failed, then 7 of 400, and then 3 of the next 1,000.
After the last fix, the seeds 1001 to 1500 all passed. We had meant to run 2,000, and the machine was too crowded. Each bug below has a story in
`fleetregressions_test.go` or a unit test, unless it says otherwise. The worst, which was found by reading, is in 142.

## Wrong answers

| What was seen | Why | The fix |
| --- | --- | --- |
| An acknowledgment said 0.45 s of lag, ten seconds into a dead link. 20 of the 80 seeds had the like. | The lag was a difference of the range's `Time`. That follows a monotonic clock within a tenure, but between two it stands still if it is ahead of the wall. | A pull names the tenure that its figure came from. A new leader says *unknown* until the standby has spoken to it. |
| A remote read said 110 ms, and lacked a write 480 ms old. 6 seeds. | The stream's lag left out a span whose ranges were not yet known, and kept its old value when a newcomer was staler. | It moves forward only when every copy can tell. A newcomer is not ready until it has passed what it first heard of. |
| A remote read stated a position, and lacked the write at it. | The position was filled in after the batch, and a shipment later in the batch had moved it. | It is taken when the read runs. So is the epoch. |
| A failover stated a loss of 0 s, and lost writes. | A leader that could promote no span stored the loss of no spans. The next leader took that as a bound for them all, which also got past `--max-loss`. | The bound is stored only if it covers all that is still fenced, and dropped if a cell knows of a later record. |
| A report called a copy ready, and it lacked a write. | The map had given the copy up, so a segment skipped it, and still counted as applied to it. A remote read could have been vouched for likewise. | Nothing is said of a copy that the map no longer keeps. |
| A founder led its cell group alone. | Its store had not been flushed since the founding, so when a flipped bit took its log, it was the only voter again. This is a bug of a single cell. | A change of the cell group's members is flushed. |
| Two nodes led one term of a deleted range. | A node that had yet to hear copied the range back to those that had deleted it. No story. | A snapshot of a range that has been given up is declined. |

For the first we weighed keeping a bound across tenures, from the wall clock. It would nearly always be right, and a lag is
promised never to understate. The price is that after an election on a dead link, acknowledgments say unknown until it is back.

## Fleets that never healed

| What was seen | Why | The fix |
| --- | --- | --- |
| A standby that never caught up, and was not replaced. Its lag was understated too. | The home gave an incoming copy up just as the directory made it the standby. Only an incoming copy was ever replaced for being lost. | A lost standby breaks its stream. |
| Half of a broken stream was seeded, and the rest never. | After a drain, one span wanted another cell, and waited for room. Those that held the room waited for it. | Once a stream is being replaced, all its spans join in. |
| Writes that wait for the standby stalled for good. | An incoming copy in a cell that could place no ranges was neither seeded nor given up. | It is given up if its cell has not enacted it in time. |
| A failover succeeded, and left a span in a destroyed cell. | It had joined one that was `--partial`. | That is refused. |
| A failover wanted `--max-loss` of sixty years. | A standby that has not joined its stream is as far behind as its epoch is old, and a restored directory had forgotten when that began. | The span's record says. |
| A replica of a deleted copy stayed. | Its snapshot was on its way when the map came. No story. | Deleting is also a chore. |
| Another stayed, in the way of a live range. | It had slept through a split, and so reached into the half that was kept. Its peers had deleted their side, and could not tell it. | The map's later ranges show where it really ends. |
| A new epoch was never carried out. | A restored directory had used its revision in the old epoch, and the envoy compared only revisions. | It compares epochs too. |
| A stream's first pulls went to a cell with no name. | They could leave before the first segment had stored the name. The simulated courier panics at that, and a real one would wait a minute. | The receiver keeps the name itself. |

## From the unit tests, and from reading

- A follower that kept up could be given up, since what it had acknowledged was trimmed only once a second, and counted until then.
- A role of an unknown mode went into the log, where no replica could read it back.
- After a restart, a wall clock that had stepped back made an estimated lag zero. It is now at least the receiver's age, and is
  still only an estimate.

## Wrong guesses

From reading, we expected the seeds to break the fence, the handing over of a span, or the mixing of a seed's pages with entries.
None has. We also expected failovers of live homes to be the richest source, and most of the bugs were in the reporting of lag.
