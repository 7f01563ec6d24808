# Jobs know a node by its id, and a run by its address

- Bugs: tools-1, compute-5, shop-6
- Found by: independent tests of the operator's tools, of jobs, and of a shop's use of the fleet
- Tests: `TestARemovedNodeCannotSpeakForTheNodeThatHasItsName` and `TestALoanDoesNotPassToANewNodeOfTheSameName` in `internal/jobs/scheduler`, `TestATaskIsStoppedIfItsNodeChangesItsAddress` in `internal/jobs/runner`

A name can pass to another machine, and a machine can take another address. Jobs assumed that neither happens.

| Bug | How it showed | Fix |
| --- | --- | --- |
| tools-1 | A removed node checked in before it exited. It listed no task, so the scheduler gave up the leases of the node that had its name. | A check-in carries the node's id, and is refused if the member of that name has another. |
| compute-5 | A new node took a removed node's name, and stayed in its loan for good. | A loan is stored with the node's id, and binds no other. One without an id binds the member that has the name when the scheduler starts. |
| shop-6 | After a restart at another address, `job lookup` gave the new one, while the task listened at the old. | A run records the address. A node that adopts it at another gives it notice, at no cost in retries. |

For shop-6, listing the old address would not do: the task's `CELLSTONE_ADDR` is dead too.

## Cost

A change of address restarts the node's tasks. A check-in, a loan and a run's record each have a new field. A run that an earlier release started has no address, and is left alone.
