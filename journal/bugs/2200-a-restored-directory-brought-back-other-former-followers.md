# A restored directory brought back other former followers

- Bug: review-2200
- Status: fixed
- What happened: A span of jobs replaced its standby and then moved, and a restored directory made its old home the home again. The span then moved to the stale standby, and an accepted job was lost. An incoming copy that returned in the same way was reported as having writes that its home had lost.
- Test: `TestStoryAHomeOfAnEarlierEpochLosesNoJobToAFormerStandby` and `TestStoryAnIncomingCopyThatWasGivenUpReturnsWithARestoredDirectory` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

Both stories were written to look for relatives of [2100](2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md). Neither needs a full list of former followers.

## The cause

A range emptied that list with each epoch, and consulted it only for a standby. So it took the returning copy for a new one, which had been sent nothing, and its first pull looked like a loss at the home.

## The fix

The list outlives the epoch, and the followers of an epoch that ends are added to it. It is consulted for both followers of any role whose epoch is not later than the range's own.
A returning incoming copy is marked as lacking entries, so its backfill is given up and begins again. Both stories fail without this, and pass with it.

## The cost

A range that has ever been a home keeps its list in each entry, at about 13 bytes for each of up to 8 followers. 2100 has the formats.
