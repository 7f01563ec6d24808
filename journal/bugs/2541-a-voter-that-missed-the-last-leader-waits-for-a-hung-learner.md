# A voter that missed the last leader waits for a hung learner

- Bug: review-2541
- Status: fixed
- What happened: A leader stopped with an entry that only a learner had. The learner's disk hung, and its node was trusted needlessly. One of the two other voters had been cut off for that leader's term, and they elected no leader in 40 s.
- Test: `TestStoryAVoterThatMissedTheLastLeaderDoesNotWaitForAHungLearner` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [2401](2401-healthy-voters-wait-for-a-learner-that-cannot-win.md) named this case as a cost, and an independent review wrote the story for it.
Only one voter of three is down and no disk has lost data, so [P2](../../docs/promises/storage.md#p2-any-minority-may-fail) promises that the range takes writes again with no help. No write is lost.

## The cause

A voter holds back for a standing learner unless it has run ever since it followed that learner's last leader. One that was cut off, or has restarted, cannot show that.
The learner cannot store its own vote, and goes on announcing its candidacy until its node is stopped.

[1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md) brought this bug.

## The fix

A voter that waits for a learner may now help to elect a shorter log, if all three of these hold (`passesOverLearnerFor`).

- **The learner announces that its disk hangs,** which it does once a write has waited for a second. With a working disk, voters behave as before.
- **The voter is *intact*.** Since its start it has followed a leader while it was sound and lacked no generation of a confirmed map. Or it has rejoined by the word of intact witnesses that meet every majority. A trust that ends its wait does not make it intact.
- **The log has all that the learner has applied.** Every majority has such a log unless it has lost data.

So the learner is passed over only by a majority in which each voter is intact or followed the last leader. Empty disks, and old disks that have just restarted, are neither.
A voter that lacks the learner's move still does not campaign, and only votes.

## Attempts that failed

The first version never passed over a learner in a voter that lacked its move. The marked story still failed, because its voter had been cut off before it applied that move.

Passing over any learner whose disk hangs was also run, with and without the condition on the log. Both versions gave up an acknowledged write of a learner whose disk only stalled, in the two stories that are named last below.

## The tests

The marked test passes unchanged. `TestStoryAVoterThatRestartedDoesNotWaitForAHungLearner` has a voter that is intact only by its witnesses. Both fail without the fix, and pass with 24 seeds.

Three stories stall a learner's disk for seconds while the voters have lost writes, and check that its copy is still saved. They pass with 24 seeds, both before and after the fix.

- `TestStoryVotersThatLostWritesWaitForALearnerWhoseDiskStalls`
- `TestStoryAnIntactMinorityWaitsForALearnerWhoseDiskStalls`
- `TestStoryVotersThatRestartedTogetherWaitForALearnerWhoseDiskStalls`

## The cost

A candidacy notice and a witness's answer each have one more optional field. The range waits for about a second, until the learner's disk counts as hung.

As first committed, the fix gave up a learner's writes in one more case, which its author found by reading. A review showed it, and added a fourth condition: see [2840](2840-old-disks-with-a-leader-pass-over-a-stalled-learner.md).

Voters that have restarted together still wait; see [2641](2641-voters-that-restarted-together-wait-for-a-hung-learner.md).

## Review

An independent review found no lost write within the promised number of bad disks. Beyond that number it found [2840](2840-old-disks-with-a-leader-pass-over-a-stalled-learner.md), and fixed it at the cost of
[2841](2841-voters-wait-for-a-hung-learner-that-applied-nothing-of-its-last-term.md). The five stories above then passed with 16 new seeds each. The two that are about the outage fail if no voter passes over a learner.

A trial story stopped the leader of five voters at each step of a move, including the joint configuration. It cut one voter off, put back the old disks of at most two, and trusted the learner while its disk stalled.
No write was lost in 62 seeds. Few of those reached the new rule, so the story was not kept.

It only read one case. A range's sole voter needs no witness, so it counts as intact as soon as it has rejoined, even on an old disk. Such a range is promised to survive no old disk.
