# A restored directory brought back a former standby

- Bug: review-2080
- Status: fixed
- What happened: A directory was restored to before it had dropped a standby of jobs, and began a failover of the home, which was then called off. The stream reported that the home had lost data. The span moved to the stale standby, and accepted jobs were lost.
- Test: `TestStoryARestoredDirectoryLosesNoJobToAStandbyThatWasReplaced` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

An independent review of [1901](1901-a-standby-missed-a-restore-that-was-undone.md) ran new seeds, and seed 208002 of `TestFleetJobSeeds` raised a false alarm. With that check off, the same run lost a job.
The landmarks had no part in it. Only the home knew that the standby had been dropped, and it was cut off when the restored directory fenced its spans.

## The cause

A fence is a record of the directory's new era, so it outranks the home's record, and names the former standby again. The home's range took that for a new follower, which had been sent nothing.
The standby's first pull was then beyond what it had been sent, which is how a home that has gone back looks. A span of jobs moves to a standby that is ahead of its home.

## An attempt that failed

The directory was to notice the forgotten record in the home's map, and drop the standby when it called the failover off. It never saw that record, because the home merges the directory's map before it sends its own.

## The fix

A home that has gone back to before it knew its standby has missed at least two revisions, the start and the end of the backfill. So if a role of a later era names an unknown standby, and counts at most one revision more than the range's own, it is the directory that has gone back.
The range then records that the standby lacks entries that are gone. The stream breaks as after an overflow of the backlog, and the standby is backfilled again. The story and the seed fail without this, and pass with it.

## The cost

No format changes. The standby needed a backfill in any case.

## Review

An independent review wrote a story for each of two limits that had only been read, and both lost a job. Both were narrowed, and both remain after a change of the range's leader.
A range that misses the restored directory's first revisions still had this bug; see [2100](2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md).
A home that is later restored to the forgotten history took a standby that was really ahead for a former one. That loss came with this fix; see [2101](2101-a-restored-home-took-its-standby-for-a-former-one.md).
The fix is still better than the bug, which took one restore. The new loss takes the same restore, a second one, and a change of leader at the wrong time.
