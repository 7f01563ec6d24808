# A salvage lists a delete that nobody made, after both ends of a stream went back

- Bug: review-949
- Status: open
- What happened: After a home and a range of its standby had both gone back, a salvage listed as deleted a key that the standby had merely lost.
- Test: `TestStoryASalvageListsNoDeleteForKeysThatTheStandbyHasLost` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [888](888-deletes-that-a-restored-home-lost.md) suspected it from the code, and the story confirms it. The same suspicion about an unfinished
backfill is wrong, as `TestStoryASalvageListsNoDeleteForKeysThatABackfillHadNotReached` shows: no time is known before which such a copy agreed with its home, so no delete is listed.

## The cause

The fix of 888 takes every old key of the home that the retired standby lacks for a deleted one. That is true only if the standby has lost nothing itself.

## A failed attempt

We had the directory record whether the copy was damaged when it retired it, and had the salvage list no deletes for such a copy. The story still failed.
The copy was retired while its receiver still reported it as whole, apparently because the range that had gone back had no leader to check yet.

What is left to try is to ask the retired range itself. It can have a delete that the home lost only if it has applied a write from after the home's loss began.

We kept the fix of 888. Without it, one restore brings deleted keys back in silence. This bug takes a loss in each of two cells, and its list says that it is uncertain.

## The tests

The story is marked as expected to fail.
