# A dark rack stopped every new range in its cell

- Bug: records-7
- Status: fixed
- Found by: an independent test of the faults that our own records admit
- Tests: `TestStoryANewTableServesWhileADomainIsDark` and `TestStoryACellWithADarkDomainStandsByAfterAFailover` in `internal/lab/sim`, and `TestANewRangeHasAMinorityOnAbsentNodesOnlyIfItMust`

## How it showed

With one of three domains dark, 5 of 24 keys of a new table could not be written. After another cell's failover, spans got no standby, so `--wait-remote` writes and jobs were refused.

## The cause

Placement counted only available nodes. And a new replica, like any other, had to prove that its disk was not old or empty, which takes both of its peers.
That proof is not idle. A range can take a write before the map shows that it has started, and a wiped node then creates it again.

## The fix

If the available nodes cannot hold a range, placement gives a minority of its replicas to absent ones. That covers a domain under maintenance too.

A new replica needs no proof if the range was laid out while the map named its process. Every node that has such a map has shut out that node's earlier processes, so none of them
ever promised the range anything. Its disk is *intact*, and it goes on with a majority, as in plain Raft. It first waits the usual 500 ms for the rest, so a healthy cell behaves as before.
The absent node later gets a snapshot, like any node that slept through a range's creation.

| Option | Verdict |
| --- | --- |
| Start with two voters, and add the third later | Tried in the work that was set aside ([5000](../5000-the-work-that-is-set-aside.md)). One lost disk then stopped the range for good (review-4451), and five replicas still waited. |
| The map lists the absent nodes, which may not create the range | It misses a domain that goes dark just before the layout, and it changes the format. |
| A range serves only once the map shows that it has started | Every new table would wait for another round of reports, and Raft could still elect two leaders in a term. |
| **The process knows that it is the range's first on its node** | Chosen. A node's row says which version recorded its process. |

`TestStoryATableThatBeganWithoutADomainOutlivesTheLossOfADisk` and the end of the failover story play review-4451.
`TestStoryAnEmptyDiskDoesNotStartANewRangeAgain` fails if every new replica counts as intact.

The first version stored nothing, and went by the first confirmed map that named the process. A table that was laid out just after a restart was in that map already, and waited for the dark domain.
`TestStoryANewTableServesThoughANodeHasJustRestartedBesideADarkDomain` showed that. The controller now also records a restart before it lays out a range that needs that node.

## The cost

- Such a range starts half a second later, and has no margin until the domain returns, like the cell's other ranges.
- The directory does not know that a cell lacks a domain. It now keeps a standby there, or moves a span there, where it used to give up and try another cell.
- A domain whose disks are all full still stops new ranges.
- A unit test asserted that three nodes, one of them stopping, can place no table. It now asserts that such a node gets no replica where another could take it.
