# A home that was only cut off deleted its keys on its return

- Bug: review-1224
- Status: fixed
- What happened: a cell that had been forgotten went on taking orders, and deleted them, with all the span's other keys, as soon as it was reconnected.
- Test: `TestStoryAHomeThatReturnsAfterItsSpanWasGivenUpKeepsItsKeysForASalvage` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1023](1023-a-lost-span-could-not-be-given-up.md) cut a home and its standby off together in the simulation, and had an operator forget both. They renewed each other's
leases, so the home took an order after its span had started again elsewhere. After the links returned, no salvage listed anything.

## The cause

The span's new record did not name the old copy, and a cell deletes a copy that the map does not name. The record cannot name it, because then no new cell could take the lost one's name.

## The fix

The record says in which epoch the span was emptied. A cell that was its home before that sets its copy aside when it learns so, as it does after the directory has forgotten a history.
The directory then records the copy, status reports it, and a salvage lists all its keys.

The span still has two homes while the cell is cut off. Nothing can reach that cell to stop it, and a span with no standby needs no lease.

## The tests

The story fails without the fix.

## The cost

A cell that returns after all keeps those copies until they are salvaged or forgotten again. The map has a new field.

## Review

An independent review found that a home which was cut off in the middle of a move still deleted its keys. [1280](1280-a-frozen-home-deleted-its-keys.md) fixes that.

Only a home is kept in this way. From reading the code, a standby that `cell forget` has given up is deleted when its cell returns, even if its span has since been given up too.
