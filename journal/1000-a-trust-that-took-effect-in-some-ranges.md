# A trust that had taken effect in only some ranges left the others without replicas

- Bug: review-1000
- Status: open
- What happened: Nodes that were given up returned before the trusted metadata range had elected a leader, and the cell ended with no working copy of that range.
- Test: `TestAMoveThatWasGivenUpDropsNoReplicaThatHasYetToElectALeader` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

The first test of [935](935-a-majority-that-was-given-up-serves-again.md) killed the trusted nodes as soon as they had acknowledged a write. In two of ten runs, that was within about 50 ms of the trust, and some ranges
had yet to elect a leader. The nodes that were given up then returned, and those ranges dropped their replicas on a trusted node. The returned nodes were rightly stopped for a range that had taken writes, and in one run the cell did not recover.
The replicas with the acknowledged write were kept. That test now waits until the trusted metadata range has answered.

## The cause

A trust takes effect range by range, with the first entry of the new epoch. Until then, a later generation still drops the replica. But a node is stopped as a whole.

## The fix

None has been made. A replica could refuse to be dropped from the moment of the trust. But an operator also trusts, without knowing it, replicas that had already been moved away. Those would then stay for ever, and block every move to their nodes.
A better fix may be to erase only the replicas that were given up, where the range has not split, and leave their nodes running.

## The tests

The test is marked as expected to fail.

## The cost

None.
