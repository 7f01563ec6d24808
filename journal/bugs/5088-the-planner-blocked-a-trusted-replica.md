# The planner moved a part into the way of a trusted replica

- Found by: `TestStoryACellSettlesIfAFormerMemberReturnsWithASplitThatItsMapMissed`, on 1 of 120 seeds, once [5086](5086-a-node-that-was-down-was-removed-with-its-checkpoints.md) had shifted its timing
- Test: the same story, on seed 1

## How it showed

A trusted replica from before a split had no leader, and never got one. Nothing was lost, but the range waited for an operator to drain a node.

## The cause

Such a replica can give its copy only to voters that do not hold the part which split off. One of its two peers held that part. The planner then moved the part to the other, for balance.
It knew only to keep the part off the trusted replica's own node.

## The fix

While such a replica has no leader, the part is not moved to any of its voters.

## The cost

A repair of the part has fewer nodes to choose from meanwhile.
