# A load balancer dropped a cell whose disks were full

- Bug: client-82
- Status: fixed
- Found by: an independent test of the clients, with the supplied configuration of HAProxy
- Test: the case "its disk is full" in `internal/server/monitoring/health`

A node with a nearly full disk failed `/readyz`. The disks of a cell fill together, so the balancer had no node left. Reads failed, and so did the deletes that would have freed space, and writes to other cells.

The check is gone. Any node passes a call on to its range's leader, so a full disk was never a reason to call another node. An exception for nodes that are full together would have needed a new field in heartbeats.

**The cost.** An operator who watched `/readyz` for full disks must use status or the alerts.
