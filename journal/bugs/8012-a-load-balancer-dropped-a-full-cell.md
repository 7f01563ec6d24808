# A load balancer dropped a cell whose disks were full

- Bugs: client-82, client-85
- Status: fixed
- Found by: an independent test of the clients, with the supplied configuration of HAProxy
- Test: two cases in `internal/server/monitoring/health`, and `TestANodeKnowsWhileItIsOutOfTouchWithItsCell` in `internal/control/membership`

A node with a nearly full disk failed `/readyz`. The disks of a cell fill together, so the balancer had no node left. Reads failed, and so did the deletes that would have freed space, and writes to other cells.

The check is gone. Any node passes a call on to its range's leader, so a full disk was never a reason to call another node. An exception for nodes that are full together would have needed a new field in heartbeats.

The same test found the opposite mistake (client-85). A batch node that was cut off stayed ready, since only its replicas could show that, and it has none.
Such a node now fails the check once its reports have gone unanswered for three intervals.

**The cost.** An operator who watched `/readyz` for full disks must use status or the alerts. While a cell has no controller, its batch nodes take no callers from a balancer.
