# A standby's range goes back to being a home, and no salvage lists its writes

- Bug: review-2820
- Status: fixed
- What happened: A span moved, and its old home became its standby. The three nodes that had that copy were restored to a time when the span had no standby. Its ranges acknowledged writes for 5 s. The copy was then replaced, and no salvage listed them.
- Test: `TestStoryAStandbysRangeThatGoesBackToBeingAHomeLosesNoOrder` and `TestStoryAStandbyWhoseRangeWentBackToBeingAHomeIsKeptThoughItsCellRestarts` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [2521](2521-a-good-standby-is-taken-for-a-restored-home.md) found it. It takes a client that still has the map from before the move.

## The cause

A home with no follower needs no lease. The fix of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md) keeps such a copy only if the cell's stored map went back too.
Here the span manager simply made each range a follower again, and the copy was replaced like any standby with a gap.

## The fix

A range that is a home with no follower does not become the standby of a later epoch at the first request (`Assign.SpareLoneHome`). The span manager first stores that it found one (`Envoy.noteLoneHome`).
The copy remains the standby. Once a map replaces it, it becomes a stray and is kept. If it is promoted instead, it keeps its writes.

The range has begun another epoch by then, so its salvage lists all its rows, and finds its deletes by comparing the copy with the home. Both stories fail without the fix.

## What was tried

The first version set the copy aside at once. That listed the writes, but with the home down, the span could no longer be failed over.
`TestStoryAStandbyWhoseRangeWentBackToBeingAHomeCanStillTakeOver` guards against that.

## What is left

The range still answers for up to 5 s, as in [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md).
By reading, its writes are not listed if the copy stops being the standby within that time, or if the metadata range is then taken back to before the note. Neither was run.

## The cost

Such a copy is kept even if it wrote nothing, and its salvage lists kept writes too. An ordinary move sends no more messages than before, and the path of a read or a write is unchanged.
An assignment, its answer and the span manager's stored row each gain an optional field.

A second reader went through the change and found no fault, but wrote no test to attack it.
