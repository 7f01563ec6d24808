# A range that was restored to before a split served the part that had moved away

- Bug: review-1401
- Status: fixed
- What happened: When all the disks of a range were restored to before a split, and the metadata range was not, it acknowledged writes to keys that a healthy range served elsewhere.
- Test: `TestStoryARangeThatIsRestoredToBeforeASplitDoesNotServeThePartThatMovedAway` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The story was written as a relative of [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md). It has more old disks than are promised, but the cell can tell.

## The cause

Old disks that agree with each other elect a leader with no trust, so no rule for trusted ranges applied.

## The fix

A replica serves nothing while the controller's map has a split that it lacks. Status shows `missed_split`, and says how to trust the range, after which it repeats the split.

## The tests

The story fails without the fix. It was not run with real processes.

## The cost

Each request makes one binary search of the map's ranges, which was not measured. Such a range used to serve its own keys, and now waits for an operator.

## Review

An independent review read the two checks of each request for a cell that was never trusted. One needs a term that only a trust makes. The other needs a confirmed map with a split that the replica lacks, so it
refuses only a replica that has yet to apply a committed split, and only until it has. An old map or none refuses nothing, so neither check needs the metadata range.
