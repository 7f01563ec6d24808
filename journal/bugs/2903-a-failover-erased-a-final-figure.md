# A failover erased the final figure of a replaced standby, whose salvage then listed kept writes

- Bug: review-2903
- Status: fixed
- What happened: In the simulation, a standby was replaced, another backfill began, and the home was failed over. No cell went back. But the directory said that the home had lost writes, and the old standby's salvage listed writes that the new home had.
- Test: `TestARetiredHomeKeepsTheFinalFigureThatIsStillAwaited` in `internal/storage/eval`
- Found by a random generator: yes

Seed 290107 of `TestFleetSeeds` showed it during the review of [2660](2660-a-standby-was-freed-before-its-successor-had-caught-up.md). No write was lost, and the list said `uncertain`.

## The cause

A range remembers its figure for only one replaced standby. A role that retires it names no followers. If the range had a standby and an incoming copy, it took that for one more replacement, and overwrote the figure.
The old standby was then checked against the provisional figure, which is too low.

This could already happen to a standby that had not been compared. Since 2660, every replaced standby awaits a figure.

## The fix

A range that is being retired keeps the figure if the directory still awaits it, and awaits none for the present standby. It already did so when it had no incoming copy.

## The tests

The test in the header fails without the fix. The seed passes with the fix applied to the commit at which it failed.

## The cost

None. If two replaced standbys of one span await their figures, the earlier still gets none, and its salvage may list kept writes.

A second reader went through the change and found no fault, but wrote no test to attack it.
