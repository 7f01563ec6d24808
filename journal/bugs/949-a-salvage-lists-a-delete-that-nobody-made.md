# A salvage lists a delete that nobody made, after both ends of a stream went back

- Bug: review-949
- Status: fixed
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

## The fix

The retired range decides for itself, key by key. It stores the time of the last shipment that it applied, and that time goes back with its data. A range that has gone back takes
no more shipments. So the range has had every version up to that time, and it lists a missing key as deleted only if the home's version of the key is no later.

## The tests

The story fails without the fix.

## The cost

Each key in the request carries its version.

## Review

An independent review found that the check by version fails if the home's wall clocks go back with its disks. See [1223](1223-a-false-delete-after-the-clocks-went-back.md).
