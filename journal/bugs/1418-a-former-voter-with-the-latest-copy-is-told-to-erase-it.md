# A former voter with the latest copy is told to erase it

- Bug: review-1418
- Status: fixed
- What happened: After most disks of a range were lost, two nodes with old copies were trusted. The controller chose the earlier copy, stopped the node with the later one, and told the operator to empty its folder.
- Test: `TestATrustedFormerVoterIsNotToldToEraseTheLatestCopy` in `internal/control/controller`
- Found by a random generator: yes

## How it showed

In seed 914528 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`, one node stops with the log up to index 6 and another with the log up to index 18. The range moves off the second node,
and its four other disks are then emptied. The story passed only because a simulated node ignored `Reply.Stop`, where a real node exits.

In a trial, the simulated node obeyed the order and came back with an empty disk. The range went on from index 6, and the later entries were gone. Any acknowledged write among such entries is lost,
though a trusted disk had it. The range has by then lost more disks than it is promised to survive.

## The cause

`latestCopy` asked only the voters in the map, and `hasLaterGeneration` looks only for generations above the map's. So `takeBackLostMoves` passed over the former voter, and gave the map a new trust epoch.
`checkHistory` then took that node's moves for ones that were given up.

## The fix

`latestCopy` now considers every running node whose replica takes itself for a voter, whether or not the map still names it. It compares trust epochs before indexes, because a history that was given up may be the longer.
If the latest copy has not been trusted, the map takes back no moves, and status names its node; see [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md).

A simulated node now obeys `Reply.Stop`. It exits, and a second later its operator empties its folder and starts it, as the message says. So a wrong order now shows as lost writes.

## The tests

The marked test passes unchanged. With nodes that obey, `TestStoryATrustBringsBackEveryPartOfARangeOfFive` passes too. No other story changed its result.

## The cost

A trusted range may wait for one more trust, that of the former voter. If that node is down, the range goes on without it, and its copy is given up like that of any node which is down during a trust.

## Review

An independent review read `latestCopy` and found no fault. A stale former voter never outranks a voter with a later copy, and nothing is taken back until every voter has reported. See the review in [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md) for the stories that it ran.
