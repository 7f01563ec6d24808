# A clock hid rows from a node's salvage

- Bug: recovery-6, leads-3
- Found by: a review of the design, and then two independent tests on real processes
- Test: `TestATableThatATrustForgotIsSalvagedWithItsNameAndExpiries`

## How it showed

A node had checkpoints of 20 keys with 12 hours to live. It restarted alone, with its clock a day ahead. `node salvage --forget` listed nothing, and deleted them.

## The cause

The node left out each row that had expired by its cell time. That is only its own clock while it has no peers, and the command is meant to work then.

## The fix

Every row is listed, with its expiry. An operator needs that anyway, or a reservation that is written back would never end.
We could have hidden rows only once the time is agreed, but most of a cell's clocks can be wrong together.

## The cost

A list now has rows that expired in the usual way, since their table lacks them too.
