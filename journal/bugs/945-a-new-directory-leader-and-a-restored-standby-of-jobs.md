# A new leader of the directory does not know that a standby of jobs went back

> **Superseded** by [6030](../6030-a-standby-that-may-have-gone-back.md).

- Bug: review-945
- Status: fixed
- What happened: a failover to a restored standby did not say that accepted jobs may be missing, because the directory had a new leader.
- Test: `TestStoryANewDirectoryLeaderKnowsThatARestoredStandbyMayLackJobs` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review showed it in the simulation. A job was accepted, the home was cut off, the standby was restored, and the directory's leader was killed.
The failover listed no stream of jobs. In this story it still needed `--accept-unknown-loss`, but only because the lag of the other keys was unknown.

## The cause

The fix for review-886 compares a standby's watermark with its earlier reports, which only the leader's memory holds.

## The fix

A cell's disks can all be put back only while none of its processes runs. So each node that stores streams tells its span manager how long it has run, and the cell reports the longest such time.
A leader of the directory that has no report from before the standby last heard from its home compares the cell's figure with the lag of the stream of jobs. If every process has started since the standby last heard from
its home, or the lag is unknown, the failover lists the stream of jobs and needs `--accept-unknown-loss`.

To list the stream whenever its receiver has restarted was rejected, because one election in the standby after the loss of a region would then refuse the failover.

A `node trust` can take the stream back while other nodes keep running, so the cell never reports more than the time since a range of its streams was last trusted.

## The tests

The story fails without the fix. `TestStoryANewDirectoryLeaderKnowsThatATrustedStandbyMayLackJobs` has a trust instead of a restore, and failed while the batch nodes counted too.

## The cost

A standby's cell that merely restarts as a whole after its home is lost looks the same as a restored one. If the directory has a new leader too, the failover needs
`--accept-unknown-loss`. Two messages have a new field.

## Review

An independent review read this fix and ran its stories. It wrote no new attack on it, and found no fault.
