# A standby with a gap, and a copy that had overtaken a standby, were freed too soon

- Bug: review-2901
- Status: fixed
- What happened: In the simulation, a write that had not waited reached a standby, which was then replaced. The home went back, and no salvage listed the write. Either that standby had a gap elsewhere, or its successor had stalled.
- Test: `TestStoryAWriteThatReachedAStandbyWithAGapSurvivesItsReplacement` and `TestStoryAWriteThatReachedAReplacedStandbyIsKeptByTheCopyThatOvertookItsSuccessor` in `internal/lab/sim`
- Found by a random generator: no

The fix of [2660](2660-a-standby-was-freed-before-its-successor-had-caught-up.md) named both cases as not covered. An independent review wrote their stories, and each lost the write.

## The causes

A standby with a gap was freed as soon as it was replaced. But a gap is in some of its ranges, and the others can still be ahead of the successor.

If the successor has stalled, a third copy frees the old standby once its backfill is complete. That copy is not yet the standby. If the home went back just then, its stream broke, and the directory gave it up.
An incoming copy that was ahead of its home was kept only if the span had no standby.

## The fix

A standby with a gap is now kept until its successor has caught up, like any other.

An incoming copy of a table that is ahead of its home is also kept if its backfill is complete, and the present standby may have replaced another.
An incomplete one is still given up, since it has freed no other copy.

## The tests

Each story fails without its part of the fix. The first also requires that the key in the gap is not listed as deleted.

## The cost

A drain of a standby with a gap waits for the successor, as other drains do. A home that goes back just as its standby is being replaced can leave one more copy to salvage, so a lost write may be listed by two cells.
No format changes.

A second reader went through the change and found no fault, but wrote no test to attack it.
