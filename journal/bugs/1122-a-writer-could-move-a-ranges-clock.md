# A writer could move a range's clock

- Bug: records-K15
- Status: fixed
- What happened: one write moved a range's clock nine years ahead, and a later failover stated that date as the cut-off of the whole stream.
- Test: `TestStoryAClientCannotMoveAFailoversCutOffIntoTheFuture` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review sent such a write in the simulation. [An earlier fix](../450-a-review-of-what-operators-touch.md) had limited the lead to ten years, and the documents had been changed to allow it.

## The cause

A write carries the highest clock that its client has seen in the cell, and the range moves its own clock up to that. This keeps one client's writes in order
in a stream and in a backup. The range could not tell whether the client had really seen that clock.

## The fix

A range signs the clock in each answer, with a secret in the cell's map, and ignores a clock that comes back without its signature. The write itself is
served as usual. So a client can move a range's clock only to one that another range of the cell has already reached. The limit of ten years is gone,
and so are the two sentences that excused it.

| Option | Why not |
| --- | --- |
| Limit the lead to a few seconds | A promoted span has its old home's clock, which can be far ahead of the new cell's. An honest client's writes would lose their order, which breaks P5. A writer could still move the cut-off by those seconds. |
| Limit it to the highest clock that the nodes have gossiped | It races with a cell time that steps forward, unless the write waits for the gossip. |
| Correct only the stated cut-off | Versions would still be years ahead, and the writes of different clients would lose their order. |

A cell gets its secret when it is founded. One that an earlier version founded gets it from its controller after the upgrade. Until a node has that map,
its ranges order writes by the cell time alone.

## The tests

The story was marked as expected to fail, and only its mark was removed. `TestARangeMovesUpOnlyToAClockThatItsCellHasSigned` tries three forgeries and a true signature.
`TestACellKeepsOneClockSecret` checks the secret of real members. The simulation's clients, and two tests that pass a clock on, now pass its signature too.
The simulation's check that a retry gets the first answer leaves out the clock, which may rise, and now its signature too. Without that, five seeds of `TestSeeds` failed.
No test upgrades a cell that has no secret.

## The cost

In a fleet, each command to a home is 8 bytes longer, and each answer 9. An answer costs one AES block, and so does a write whose clock is ahead of its range's.
That was not measured. The wire format and the cell's map have a new field each, within the versions that this release already raises.

## Review

An independent review upgraded a real cell of three nodes that had no secret. All three had the same one when it looked, 8 s after they started. The secret was in no log,
status, list of ranges or event. The range's tests fail without the check of the signature. The simulation's ledger already left out the clock, and the
signature follows from the clock, so that check is as strict as before. The review found [review-1162](1162-an-unsigned-clock-hid-signed-ones.md).
