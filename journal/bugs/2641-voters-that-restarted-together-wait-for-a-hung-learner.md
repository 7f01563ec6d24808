# Voters that restarted together wait for a hung learner

> **Superseded** by [3020](../3020-only-an-operator-chooses-a-learners-copy.md).

- Bug: review-2641
- Status: fixed
- What happened: All three voters of a range lost power when only a learner had stored the last entry. The learner's disk hung, and its node was trusted needlessly. The voters restarted, one stopped again, and the other two elected no leader in 40 s.
- Test: `TestStoryVotersThatRestartedTogetherDoNotWaitForAHungLearner` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

It is what the fix of [2541](2541-a-voter-that-missed-the-last-leader-waits-for-a-hung-learner.md) leaves, and the story was written with that fix. No write is lost, and the range goes on once the learner's node is stopped.

## The cause

None of the voters has followed a leader since it started, or has a witness that has. So none is intact, and all wait for the learner. With one voter down, the learner needs its own vote, which it cannot store.

## No fix keeps both the range and the learner's writes

Suppose instead that the last entry was acknowledged, and that the voters then went back to copies of their disks from just before it. Every disk holds the same as after the power cut, and the learner's may only be stalling.
The operator has then trusted the learner to save that write, and voters that went on would give it up. `TestStoryVotersThatRestartedTogetherWaitForALearnerWhoseDiskStalls` tells that story.

A trial let voters that are not intact pass over a hung learner too. It lost the write in that story, and was not kept. Only the operator knows which of the two has happened.

## The fix

The guess is gone. A plain trust never makes a learner stand, and voters always yield to one that the operator has adopted; see [3020](../3020-only-an-operator-chooses-a-learners-copy.md).
