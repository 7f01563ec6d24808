# A trusted learner was never erased

- Bug: review-1861
- Status: fixed
- What happened: A node had a learner that its range had left, and was trusted before it heard so. It kept that copy for good.
- Test: `TestStoryATrustedLearnerThatItsRangeHasLeftIsErased`
- Found by a random generator: no

## How it showed

The first story for [review-1821](1821-a-healthy-node-was-stopped-for-a-learner.md) never settled. A node was killed just after another range had left it, found that replica
again as it started, and was trusted behind a cut. Two minutes after the cut had healed it still held the replica, which took disk space and kept overlapping ranges off the node.

## The cause

A trusted replica believes that it was dropped only once it has been told so for a minute without a break (journal 1000). A voter draws those messages with its pre-votes.
A learner sends none, and was told only when the map changed.

## The fix

The host's chores repeat what the controller's map says to each learner whose term is from after a trust. The minute's wait is the same as for a voter.

## The cost

There is one more pass over the node's replicas every 2 s.

## Review

An independent review read the fix and found no fault. It repeats only what each new map already tells the replica, and passes over voters.
