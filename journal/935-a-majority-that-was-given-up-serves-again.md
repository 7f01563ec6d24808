# A majority that was given up serves its ranges again

- Bug: review-935
- Status: open
- What happened: Nodes that `node trust` had given up started while the trusted nodes were down, and acknowledged a write that the cell did not keep.
- Test: `TestAMajorityThatReturnsAfterTrustAcknowledgesNoWriteThatIsLost` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review of [910](910-a-node-that-returned-after-trust-erased-later-writes.md) used real processes in a cell that stands alone. Every range moved to three nodes, which an operator then
gave up in favor of two old disks. When the three returned while the trusted nodes ran, no write was lost in two runs. In the one that was examined, all three had exited.

When they returned while the trusted nodes were down, they acknowledged a write, which was missing once they had been stopped and the trusted nodes started. In another run, all five were left running. Eight seconds later
none had exited, and one key had its new value on a trusted node and its old value on a returned one.

## The cause

The nodes that were given up have a majority of their ranges and of the metadata range, and nothing on their disks tells of the trust. Once they have their own controller, they report only to it.

## The fix

None has been tried. Nodes that can reach nobody who knows of the trust cannot tell this from an ordinary restart, so that case has no fix in a cell that stands alone. The rest may have one.
The trusted controller could tell every node that it can reach to stop, and the directory and the standbys could refuse leases to a lower trust count.

## The tests

The test is marked as expected to fail. It shows the simplest case, in which the trusted nodes are down. A fix by leases needs the same test in a fleet with a directory.

## The cost

None.
