# Voters wait for a hung learner that has applied nothing of its last term

> **Superseded** by [3020](../3020-only-an-operator-chooses-a-learners-copy.md).

- Bug: review-2841
- Status: fixed
- What happened: A leader stopped just after its election, while one voter was cut off. A learner had that leader's first entry. Its disk hung, and its node was trusted needlessly. The two voters that were left elected no leader in 40 s.
- Test: `TestStoryVotersDoNotWaitForAHungLearnerThatAppliedNothingOfItsLastTerm` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

It is the part of [2541](2541-a-voter-that-missed-the-last-leader-waits-for-a-hung-learner.md) that the fix of [2840](2840-old-disks-with-a-leader-pass-over-a-stalled-learner.md) brings back, and the story was written with that fix.
No write is lost. Voters stop waiting about a second after the learner's node is stopped.

## The cause

The voter that was cut off did not follow the learner's last leader, and may not pass over a learner that has applied no entry of that leader's term.

## Why it is still open

The first version of the fix of 2541 passes this story, but it loses acknowledged writes in the story of 2840.

A narrower rule was considered and not built. It would refuse only a log whose term is between that of the learner's applied entry and that of its last one.
Old disks could still pass it, by electing a leader in the term of the applied entry, and a write that is only in the learner's log would then be lost.

## The fix

The guess is gone. A plain trust never makes a learner stand, and voters always yield to one that the operator has adopted; see [3020](../3020-only-an-operator-chooses-a-learners-copy.md).
