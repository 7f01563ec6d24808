# The old disks of a voter and of a former voter revived a range

- Bug: rejoin-1
- Status: fixed
- What happened: Two nodes got back their disks from before a move, and with a laggard served the old state, though only one of the present voters was bad.
- Test: `TestStoryTwoOldDisksOfWhichOneHasLeftDoNotReviveARange` in `internal/lab/sim`
- Found by a random generator: no, but `TestOldFormerVoterSeeds` finds it now

## How it showed

With real processes, an independent review read 14 of 24 keys as `old` after `new` had been acknowledged.

## The cause

Two promises contradicted each other. Take two runs. In the first, a range is on {a, b, c}, a and b restart, and all other nodes are silent. In the second, c is cut off, the
range moves to {a, d, e} and takes writes, a and b get their old disks back, and the three are cut from the rest. They have the same disks and get the same messages in both.
P20 promised to serve in the first run, and P21 to wait in the second. The code served.

## The fix

The data comes first. Any disk may be an old copy, so no restarted node's answer counts until its map is confirmed, unless f+1 sound peers make that needless.
See [720](720-an-old-disk-revives-a-range.md) for the whole rule. A range still serves without the metadata range through elections, and through restarts of its nodes in turn.

**Could more of P20 be kept?** The runs above have the rest of the cell silent, so we looked for a rule that goes on once *enough* other nodes have answered. One silent node
defeats any such rule. A range moves from {a, b, c} to {a, b, d}, and only a, c and d hear of it, who are also a majority of the metadata range. Then a and c go back in time, and d dies.
That is within the assumption for both ranges, and every survivor sees a power cut from which one node did not return. `TestStoryAllNodesButOneCannotShowThatARangeHasNotMoved`
tells this. Two options remain, and neither was built.

- Go on when *every* storage node answers. But then the metadata range has all its voters, and nearly always confirms the map itself.
- Make each move wait until four of the metadata range's five voters have saved it. Then a cell that has lost a rack, with two of those voters, could not repair itself.

**The metadata range** cannot wait for itself. A cell of three that restarts two nodes looks the same as a cell that has since grown, so a bad disk counts there among every
generation of voters that its node was in. docs/promises/README.md states that among the assumptions.

## The tests

Besides those above, `TestStoryARangeThatRestartsWholeWaitsOnlyForTheMetadataRange` and the drill `metadata-down/majority` show the wait, what is reported, and its end.

These tests asserted the old promise, and were changed in that one respect.

- `TestStoryRangesServeWithoutTheMetadataRange`, `TestStoryAStreamFlowsBetweenCellsWithoutTheirMetadataRanges` and the drill `metadata-down` restarted all of a range's nodes at once.
  They now restart them in turn. No node has a lease or a map in memory afterwards, as before, and every check is the same.
- `TestStoryALeaderWaitsForTheCellTime` withholds the cell time after a power cut, which also stops the metadata range. It now hands each node a confirmed map.

## The cost

These are from the simulation, which has exact timing: a cell of nine nodes and nine ranges besides the metadata range, with reports every 200 ms, and seeds 1 to 9.

| After the whole cell loses power | Before | After |
| --- | --- | --- |
| All nodes return: time from their start until every range has a leader, median (range) | 20 ms (15 to 20) | 320 ms (120 to 325) |
| One of the metadata range's five voters stays dead: ranges that have a leader | 6 of 9 | **0 of 9** |
| One of the other four nodes stays dead: ranges that have a leader | 6 of 9 | 6 of 9 |

The delay in the first row follows the report interval, which is longer on real nodes. The second row lasts until the node returns, even with an empty disk, or an operator trusts the
other voters. The cell needed that operator before too, for the third of its ranges that had a replica on the dead node. The runbook has the steps.

## Review

**The changed tests.** An independent review found the old stories wrong only in the case that is proved above. The changes to the cell time's story, to the drill and to the lookup of
tables in `ending.go` keep every check. But nodes that restart in turn can learn from each other, which nodes that restart together cannot. So the two stories without a metadata range now
run both ways, and hand each node a confirmed map when they restart together. One story that was not changed had stopped testing anything: see [912](912-a-story-of-leases-passed-for-another-reason.md).

**The time to serve.** This was measured with real processes: nine nodes on four cores of a busy machine, killed together and started by one command. The time runs from that command
until each of 40 keys has been read.

| | Three runs |
| --- | --- |
| Before (9fe74d7) | 0.56 s, 0.47 s, 0.57 s |
| After | 0.63 s, 0.70 s, 0.73 s |

**One dead voter of the metadata range.** With real processes, none of 40 keys could then be read. Both remedies of the runbook brought back all 40 with their latest values: starting the
node with an empty disk, also with TLS, and trusting the other voters. Status named the awaited node, but no remedy. It now gives both, before the problems of the ranges
(`TestStatusNamesTheWayOutOfAPowerCutThatLostAMetadataVoter`).

That wait is forced as long as a move needs only a majority of the metadata range. It is not forced in every design. The second option above would avoid it, and by reading it costs less than is said
there: a cell with spare nodes in three domains can first repair its metadata range, and has five voters again. It was not built, because it changes every move and needs its own model.

The review also agrees that no rule can leave out the metadata range's former voters.
