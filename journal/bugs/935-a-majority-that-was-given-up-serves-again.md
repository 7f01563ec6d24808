# A majority that was given up serves its ranges again

- Bug: review-935
- Status: partly fixed
- What happened: Nodes that `node trust` had given up started while the trusted nodes were down, and acknowledged a write that the cell did not keep.
- Test: `TestAMajorityThatWasGivenUpStopsForGoodOnceItMeetsATrustedNode` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review of [910](910-a-node-that-returned-after-trust-erased-later-writes.md) used real processes in a cell that stands alone. Every range moved to three nodes, which an operator then
gave up in favor of two old disks. When the three returned while the trusted nodes ran, no write was lost in two runs. In the one that was examined, all three had exited.

When they returned while the trusted nodes were down, they acknowledged a write, which was missing once they had been stopped and the trusted nodes started. In another run, all five were left running. Eight seconds later
none had exited, and one key had its new value on a trusted node and its old value on a returned one.

## The cause

The nodes that were given up have a majority of their ranges and of the metadata range, and nothing on their disks tells of the trust. Once they have their own controller, they report only to it.

## What no fix can do

Take two runs of a cell that stands alone. In both, A, B and C hold every replica, and all other nodes are down or out of reach. In the first run, nothing else has happened, and P2 requires the three
to serve. In the second, an operator has trusted old disks of other nodes, somewhere that the three cannot reach. The three have the same disks and receive the same messages in both runs, so they do the same
in both: they acknowledge a write. To prevent that, they would need the consent of some node outside their majority, and then that node's failure would stop the first run. `node trust` exists for when
the three cannot be reached, so it cannot wait for them either.

A fleet has such an outside party already, because a cell serves only under a lease. There the gap is the time until the directory and the standbys have heard of the trust, and then the rest of one lease.
A span with no standby needs no grantor, and is served until the fleet's map reaches those nodes. [The assumptions](../../docs/promises/assumptions.md) state the limit.

## The fix

- Greetings carry the metadata range's `cell.TrustEpoch`. Every 5 s a controller greets up to eight other nodes and eight join addresses, as well as silent nodes. A node does not look for its controller through a node with a lower epoch.
- A controller that learns of an epoch above its own reads from a majority. Within one history no majority confirms a leader after a later election, so success proves that it was given up. A node that merely missed the trust is not stopped.
- That controller and its followers write `given-up.json`, exit, and refuse to start again. Other storage nodes that followed it exit, and after a restart their replicas wait for the trusted controller. Nothing is erased.
- A cell reports its epoch to the directory, which keeps the highest in the fleet's map. The directory and the standbys grant no lease to a lower one, and the directory ignores its reports. The map then stops those nodes as above.
- A relative: only a data range may have gone back, while the map kept the move or the split that was given up. The controller then believed the map. It now follows the trusted replica, and stops the nodes that return.
  The map cannot take back a split, so in that case it goes on naming the nodes that were given up, and has the trusted generation beside theirs ([1192](1192-a-new-controller-forgot-a-split-that-was-given-up.md)).

A first version took a node's epoch from its saved map and its applied entries. A trusted node that was killed at once had neither, and took the map of the nodes that were given up. It now reads its log before its first search.

Clients and batch nodes pass on no epoch. A client must not be able to stop a node, and the restore of a cell leaves batch nodes running.

## The tests

The marked test showed the case that no fix can close. Two tests with real processes replace it, and both fail without the fix. In the one named above, a single trusted node starts beside the three.
`TestAMajorityThatReturnsAfterTrustAcknowledgesNoWriteThatIsLost` is the old scene in a fleet, and allows no acknowledgment at all. See also `TestAStandbyGrantsNoLeaseToNodesThatMissedTheirCellsTrust` in
`internal/multicell/spanmanager`, and `TestNodesAreStoppedForAChangeThatWasGivenUpThoughTheMapHasIt` in `internal/control/controller`.

## The cost

Greetings, requests for leases and a cell's record in the fleet's map have one more field, which is left out until a trust. A controller makes up to 16 more calls every 5 s.
A cell that is restored to before a trust must be trusted again, if anything remembers the first one. The runbook has the steps.

## Review

An independent review agrees with the proof. It also covers the seconds before first contact, and a span with no standby, because a node cannot tell a slow answer from none. The assumption had claimed that being in reach
of a trusted node was enough. It now states that gap, and the README's limits warn of it.

The review found a false stop ([1190](1190-a-batch-node-stopped-a-restored-cell.md)), and three faults after a split that was given up ([1192](1192-a-new-controller-forgot-a-split-that-was-given-up.md),
[1193](1193-a-trusted-replica-served-keys-that-had-split-off.md) and [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md)). With real processes, it restored each cell of a fleet of two
to before a trust. The cell stopped, and the runbook's steps brought it back. It did not try TLS or the directory's own cell.

Both tests fail without the fix, and passed in every run under the race detector.
