# Healthy voters wait for a learner that cannot win

- Bug: review-2401
- Status: fixed
- What happened: A leader stopped with an entry that only a learner had. The learner's disk hung, and its node was trusted needlessly. The two other voters had lost nothing, but elected no leader in 40 s.
- Test: `TestStoryVotersDoNotWaitForALearnerThatCannotWin` in `internal/lab/sim`
- Found by a random generator: no

## The cause

Since [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md), a voter holds back while a trusted learner announces a longer log. With one voter down, the learner needs its own vote, which it could not store.
It went on announcing all the same. No write was lost.

## The fix

A voter does not hold back if it has run ever since it followed the learner's last leader, or a later one. It has lost nothing, so a majority of such voters has every committed entry, as in any Raft election.
A voter that has restarted or taken a snapshot since then still holds back. So the learner's log still wins wherever most of the voters may have lost data.

Another design was not built: a learner with a hung disk could stop announcing. A stall of its disk would then give up the writes that only its log has.

## The cost

None. A voter that has restarted, or that missed the last leader, cannot rule out a loss. It still waits for a trusted learner, until the operator stops that node as the runbook says.

## Review

A second independent review showed that the wait under "The cost" breaks P2. It became [2541](2541-a-voter-that-missed-the-last-leader-waits-for-a-hung-learner.md).
It read `followedTerm` against laggards, empty disks and old disks, and found no write that it gives up within the promised number of bad disks. The stories that it ran are listed in [2400](2400-a-learner-from-before-a-restore-erases-later-writes.md#review).
