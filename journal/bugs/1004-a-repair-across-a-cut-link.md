# A repair never ended if the new replica could not reach its range

- Bug: replication-8
- Status: fixed
- What happened: A range stayed at two copies for good, because one link between its leader and the node that was chosen for the third was cut.
- Test: `TestStoryARepairGoesElsewhereIfItsLeaderCannotReachTheNewReplica` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In the simulation, the range was still on its dead node after 60 times `--dead-after`, although two other nodes were spare.

## The cause

The planner kept any move that had begun until its receiver was dead, and this receiver went on reporting.

## The fix

The planner calls a move off when cut links have kept its receiver from the leader, or from a majority of the voters, for `--dead-after`. It avoids those links for five times as long, in repairs, drains and changes of size, and balances nothing onto that node meanwhile.

A first attempt looked only at the leader's link, and changed the leader if there was no other spare. That cannot help. A new replica must hear from a majority before it takes part, and during a repair that is both voters that are left.

## The tests

`TestStoryARepairGoesElsewhereIfAFollowerCannotReachTheNewReplica` shows the relative. Both stories fail without the fix.

## The cost

What had been copied is thrown away. A new controller does not know of the cut links, and may wait for `--dead-after` once more.

## Review

An independent review read the change, saw the stories fail without it, and found no fault.
