# Two trusted copies of a survivor lose the write that is only in its log

- Bug: review-1720
- Status: open
- What happened: A range lost all its disks but one, which had missed some moves. After every node had been trusted a few times, the range went on without an acknowledged write that the survivor had.
- Test: `TestStoryTwoTrustedCopiesOfASurvivorKeepTheWriteThatIsOnlyInItsLog` in `internal/lab/sim`
- Found by a random generator: yes

It showed with one of 300 new seeds of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree`, after the fixes of [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md) and [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md).

The trace shows that two former members installed the survivor's snapshot, and at once stopped as former voters. The next trust started both again, and one of them became the leader.
The likely cause is that the write was only in the survivor's log, and that a former voter is trusted as it starts, before any peer has answered it. `Inquiry.Trust` then knows of no longer log to defer to.

No fix has been tried. The first to try is to have a former voter hear from the peers that are up before its trust takes effect.
