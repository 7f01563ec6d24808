# A failed-over home frees a replaced standby, and can then lose the write itself

> **Superseded** by [3070](../3070-a-home-that-is-behind-stays-closed.md).

- Bug: review-2902
- Status: fixed, by [3071](../3071-the-proof-that-frees-a-replaced-standby.md)
- What happened: In the simulation, a home was failed over while its new standby lacked a write that the replaced one had. The home returned, and the replaced standby was freed. The home was then restored before it had been salvaged, and no salvage listed the write.
- Test: `TestStoryAWriteThatReachedAReplacedStandbySurvivesARestoreOfItsFailedOverHome` in `internal/lab/sim`
- Found by a random generator: no

The fix of [2660](2660-a-standby-was-freed-before-its-successor-had-caught-up.md) named the case as not covered, and an independent review wrote its story. The write was lost before that fix too.

## The cause

The successor of a failed-over home will never catch up, so that home gives its final figure at once. Its own retired copy has the write, and the old standby is freed.
That retired copy is then the only record, and the restore erases it.

The write had not waited, and the failover had stated that it might be lost. But it had reached a standby, so docs/concepts/cells.md promises that a salvage lists it.

## What was tried

We let a retired range go on saying that it awaits its successor, so that the old standby would be kept. The story still lost the write, and time ran out before we had found out why.
Keeping that copy would also have a cost: after every such failover a second cell would need a salvage, which would list the same writes again.
