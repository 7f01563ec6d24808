# A voter that missed the last leader waits for a hung learner

- Bug: review-2541
- Status: open
- What happened: A leader stopped with an entry that only a learner had. The learner's disk hung, and its node was trusted needlessly. One of the two other voters had been cut off for that leader's term, and they elected no leader in 40 s.
- Test: `TestStoryAVoterThatMissedTheLastLeaderDoesNotWaitForAHungLearner` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [2401](2401-healthy-voters-wait-for-a-learner-that-cannot-win.md) named this case as a cost, and an independent review wrote the story for it.
Only one voter of three is down and no disk has lost data, so [P2](../docs/promises.md#p2-any-minority-may-fail) promises that the range takes writes again with no help. No write is lost.

## The cause

A voter holds back for a standing learner unless it has run ever since it followed that learner's last leader. One that was cut off, or has restarted, cannot show that.
The learner cannot store its own vote, and goes on announcing its candidacy until its node is stopped.

## Why it is still open

No fix has been built. Voters could ignore a learner whose node is unfit, or stop waiting after some time. Either would give up the writes of a learner whose disk only stalls, where the voters have lost them.
Ignoring an unfit learner only in a voter that has followed some leader since it started would be safer, but would not help a voter that has restarted.

[1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md) brought this bug, and stays, because the bug that it fixed lost data.
