# A move held up the drain that status advised

- Bug: review-1405
- Status: fixed
- What happened: A part that had split off began a move to the node of a trusted replica that missed the split. That move never ended, so the drain that the trusted replica needed never ran.
- Test: `TestAMoveOfAPartIsCalledOffIfItsTargetHasATrustedReplicaFromBeforeTheSplit` in `internal/control/controller`
- Found by a random generator: yes

## How it showed

An independent review of [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md) wrote `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree`, and the same for five replicas. In 6 of 400 seeds, and 4 of 80 with five, the cell did not settle although the operator did what status said.

## The cause

A node cannot hold a part beside the replica that it split from. The planner did not know that, and chose the node because it had few replicas. A range makes one move at a time.

## The fix

The planner treats such a node as one that has no room for the part, and calls the move off. The test fails without the fix, and those seeds pass with it.

## The cost

None was found.
