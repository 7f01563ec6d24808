# A new leader of the directory does not know that a standby of jobs went back

- Bug: review-945
- Status: open
- What happened: a failover to a restored standby did not say that accepted jobs may be missing, because the directory had a new leader.
- Test: `TestStoryANewDirectoryLeaderKnowsThatARestoredStandbyMayLackJobs` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review showed it in the simulation. A job was accepted, the home was cut off, the standby was restored, and the directory's leader was killed.
The failover listed no stream of jobs. In this story it still needed `--accept-unknown-loss`, but only because the lag of the other keys was unknown.

## The cause

The fix for review-886 compares a standby's watermark with its earlier reports, which only the leader's memory holds.

## The fix

None has been tried. The directory could store each such watermark, or list the stream of jobs whenever its standby has not been compared with the home since it started.

## The tests

The test is marked as expected to fail.

## The cost

There is none, since the product has not changed.
