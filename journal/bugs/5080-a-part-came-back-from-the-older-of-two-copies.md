# A lost part came back from the older of two copies

- Bug: stories-1
- Found by: an independent run of the simulation's stories on new seeds, which then showed it on real processes
- Test: `TestStoryALostPartComesBackFromARestoredRangeThatHasALeader`

## How it showed

Range R split into R and M, and M then split into M and E. M's disks were restored to just before the second split, so they had every write of E.
R was trusted as it was before both splits. E came back from R's copy, and 6 of 11 acknowledged orders read as missing.

## The cause

Before a trusted range revives a part, `findLaterCopy` looks for a later copy in the ranges between the two. It skipped any that had a leader, taking
that leader to have every split. Restored disks elect a leader that does not. So does a trusted replica, in the moment before its trust is reported.

## The fix

It skips such a range only if the leader's own report shows that it no longer holds the part. The same change had been made in later work that did not land.
`TestStoryALostPartComesBackFromTheReplicaThatMissedTheFewestSplits` had failed on 6 of 463 seeds, and passes on those six now.

## The cost

None.
