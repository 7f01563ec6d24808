# Two trusted copies of a survivor lose the write that is only in its log

- Bug: review-1720
- Status: fixed
- What happened: A range lost all its disks but one, which had missed some moves. After every node had been trusted a few times, the range went on without an acknowledged write that the survivor had.
- Test: `TestStoryTwoTrustedCopiesOfASurvivorKeepTheWriteThatIsOnlyInItsLog` in `internal/lab/sim`
- Found by a random generator: yes

It showed with one of 300 new seeds of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree`, after the fixes of [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md) and [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md).

The trace shows that two former members installed the survivor's snapshot, and at once stopped as former voters. The next trust started both again, and one of them became the leader.
The write was only in the survivor's log. A former voter was trusted as it started, before any peer had answered it, so `Inquiry.Trust` knew of no longer log to defer to, and the two outvoted the survivor.

**Fix.** A former voter that a trust starts again asks its peers for 400 ms before the trust takes effect. The test fails without that. A second trust within that time still takes effect at once.

**Cost.** Such a range goes on 400 ms later.

## Review

An independent review read the fix and found no new fault. It rests on time: a survivor that does not answer within the wait, or that has restarted and has yet to be trusted itself, is given up like any node that is out of reach during a trust.
