# A part that split off stayed outside a map that had missed the split too

- Bug: review-1400
- Status: fixed
- What happened: If the metadata range and a data range were both trusted as they were before a split, the part that split off kept running on other nodes, and both ranges served its keys.
- Test: `TestAPartThatSplitOffKeepsItsKeysThoughTheMapMissedTheSplitToo` in `internal/control/controller`
- Found by a random generator: no

## How it showed

It was found by reading, among the relatives of [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md). It was not run in the simulation or with real processes.

## The cause

The part overlapped a range in the map, so it was never recorded. Nodes were stopped only for ranges that the map had.

## The fix

A part that is reported before the trust is recorded counts as proof of the split. The map takes it, and the trusted range repeats the split. The controller hears from every live node before it records a trust.
A node that brings such a part later is stopped, like any other with a split that was given up.

A map that has gone back also gave out range IDs again, such as that of the part, or of a range of a table that was lost. After a trust of the metadata range, the controller now skips every ID that a node reports.
A node that returns only after the ID was given out again has its replica ignored, where the map used to take that one's generation. It cannot take the new range until its folder is emptied.

## The tests

See also `TestANodeIsStoppedIfItReturnsWithAPartWhoseKeysTheTrustedRangeServes`, `TestATrustedMetadataRangeGivesOutNoIDThatSomeNodeStillHas` and
`TestARangeOfALostTableIsNotTakenForTheRangeThatNowHasItsID`. All four fail without the fix.

## The cost

None was found.

## Review

An independent review ran this in the simulation, in `TestStoryACellSettlesIfItsMapMissedTheSameMovesAsATrustedReplica` and in random stories, and saw no lost write.
It replaced the skipping of IDs, so that none is given out again ([1409](1409-range-ids-were-given-out-twice.md)), and found [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md).
