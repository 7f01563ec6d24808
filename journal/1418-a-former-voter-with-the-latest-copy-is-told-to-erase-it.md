# A former voter with the latest copy is told to erase it

- Bug: review-1418
- Status: open
- What happened: After most disks of a range were lost, two nodes with old copies were trusted. The controller chose the earlier copy, stopped the node with the later one, and told the operator to empty its folder.
- Test: `TestATrustedFormerVoterIsNotToldToEraseTheLatestCopy` in `internal/control/controller`
- Found by a random generator: yes

## How it showed

In seed 914528 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`, one node stops with the log up to index 6 and another with the log up to index 18. The range moves off the second node,
and its four other disks are then emptied. The story passes only because **a simulated node ignores `Reply.Stop`**. A real node exits. No simulation therefore covers what follows that order.

In a trial, the simulated node obeyed the order and came back with an empty disk. The range went on from index 6, and the later entries were gone. Any acknowledged write among such entries is lost,
though a trusted disk had it. The range has by then lost more disks than it is promised to survive.

## The cause

`latestCopy` asks only the voters in the map, and `hasLaterGeneration` looks only for generations above the map's. So `takeBackLostMoves` passes over the former voter, and gives the map a new trust epoch.
`checkHistory` then takes that node's moves for ones that were given up.

## What to try next

No fix has been tried. Have `latestCopy` consider the trusted replicas of every live node, and have simulated nodes obey `Reply.Stop`.
A former voter may also discard its copy as soon as it starts, before any trust; see the review in [1416](1416-no-trust-brought-back-every-part-of-a-range-of-five.md).
