# A learner inherited a trust, and took a minute to leave

- Found by: `TestStoryATrustRevivesNoPartWhileItsNodesAreDown` on seed 8, once other changes had shifted its timing
- Test: the same story

## How it showed

A node kept a replica for over 40 s after its range had dropped it. Nothing was lost.

## The cause

A node that is trusted while it lacks one of its ranges trusts that replica when it arrives. Here the range had a leader again, and had made the node a learner before its snapshot came.
A trusted replica believes that it was dropped only after a minute.

## The fix

A replica that arrives as a learner is not trusted. A trust already skipped the ranges in which the map showed the node as one.

## The cost

None.
