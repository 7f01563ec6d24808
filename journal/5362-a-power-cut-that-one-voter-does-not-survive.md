# A power cut that one voter does not survive

- Bug: records-6, and records-8 after a crash
- Status: no safe rule exists. One command now ends the wait, and loses nothing.
- Found by: an independent test of the faults that our own records admit
- Tests: `TestModel` in `internal/replication/rejoin`, `TestStoryAVouchEndsTheWaitForAVoterThatAPowerCutHasKilled`, `TestStoryAVouchDoesNothingForAnEmptyDisk` and `TestACellOfThreeGoesOnWithADeadNode`

## How it showed

Eight nodes of nine came back from a power cut. The ninth was one of the metadata range's five voters, and every key stayed closed. The only ways out were its return, or `node trust --accept-loss` on one node after another.

## Why no rule can open the cell

Take two runs. In the first, the cell loses power, and voter E stays dead. In the second, C, D and E go on to commit a move that A and B miss. C and D are then restored, all restart, and E stays dead.
Two old disks of five are within what we promise to survive. No memory is left in either run, and the four have the same disks, so they must do the same in both. Serving loses the entry in the second.

The report proposed that a move wait until four of the five voters have saved it, so that four could go on. We tried that in the model.

| Rule | Result |
| --- | --- |
| Four voters go on, and an entry needs three | An entry is lost in four steps. |
| Four go on, and **every** entry needs four | Safe, in 51,054 states. |

So it is not enough to hold back the moves. The metadata range also has the span manager's record, the schedulers' leases, and the IDs of nodes and ranges, and none of those may be lost.
But if every entry needs four voters, a dark rack that holds two stops the metadata range, and with it the cell's tasks and its repair. That trades a rare outage for one that comes a few times a year.

Letting only the data ranges open, on the word of four disks that each move has reached, has the same flaw: no repair could end while a rack with two voters is dark, unless a spare domain
has room for them first. And in a fleet those ranges would stay cold until the metadata range served. That variant was reasoned about, and not modelled.

## The command

What the nodes lack is one fact, which the operator has: nobody restored a disk. `cellstone node vouch NODE... --not-restored` supplies it. Those replicas then need only a majority, as in plain Raft,
and the longest log among it wins. Status prints the command, with every node that needs it.

Unlike `node trust`, it begins no trust epoch, so the missing node may return with its data. It does nothing for a replica that knows that it was emptied. A range stays cold,
so in a fleet its standby still checks it. A false vouch can lose writes, which is why the flag is required.

## The cost

The cell stays closed until an operator acts. `TestStatusNamesTheWayOutOfAPowerCutThatLostAMetadataVoter` now expects this command where it expected `node trust`.
