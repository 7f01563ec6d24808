# A new leader of the directory discards a silent standby that is ahead of its home

- Bug: review-946
- Status: open
- What happened: a write that had waited for the standby was at no home and in no salvage, after its home was restored and the silent standby was failed over.
- Test: `TestStoryANewDirectoryLeaderKeepsASilentStandbyThatIsAheadOfItsHome` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review showed it in the simulation. The standby's cell lost power, the home was restored, and the directory's leader restarted. The standby's cell
was then failed over. When it returned, no salvage listed the write.

## The cause

The fix for review-887 compares the home with the standby's last report, which only the leader's memory holds. With no report, `exceedsSent` suspects nothing.

## The fix

None has been tried. The directory could keep a standby of which it has no report as a retired copy, and compare it with the home's figure when its cell returns.

## The tests

The test is marked as expected to fail.

## The cost

There is none, since the product has not changed.
