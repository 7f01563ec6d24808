# A failover to a restored standby said nothing of lost jobs

- Bug: review-886
- Status: fixed
- What happened: a failover promoted a standby that had been restored from old disks, and did not say that accepted jobs were missing.
- Test: `TestStoryAFailoverToARestoredStandbySaysThatJobsMayBeLost` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. A job was accepted, the standby was restored, and the home was cut off. The failover succeeded.

## The cause

A standby that goes back as a whole is still a prefix, so a failover states its older cut-off. But the streams of jobs are left out of that
statement, because their standbys are taken to have every accepted job.

## The fix

Such a standby of jobs counts as damaged. Its receiver finds that out from the home. If the home is gone, the directory finds it out from a watermark
that is lower than in an earlier report. The failover then needs `--accept-unknown-loss`, lists the stream, and records its loss as unknown.

If the home is gone, and the directory's leader has changed since the standby's last good report, nobody has a record of the difference.

## The tests

The story has a case for each of the two ways, and both fail without the fix.

## The cost

A failover asks such a standby again for 2 s before it refuses, because a report can also be merely stale.

## Review

An independent review confirmed that a change of the directory's leader defeats the fix when the home is gone. That was fixed as
[review-945](945-a-new-directory-leader-and-a-restored-standby-of-jobs.md).
