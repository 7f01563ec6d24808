# A listing waited for a dead leader

- Bug: client-88, which the fix of [fleetrec-1](8505-a-stale-layout-gave-final-answers.md) brought
- Status: fixed
- Found by: an independent test of the clients
- Test: `TestALayoutIsConfirmedThoughTheLeaderThatServedAShardDiesAtOnce` in `client`

In a fleet of one cell, 16 to 25 listings of carts hung until their deadlines in six kills of a node.
A listing reads a shard, and then asks that shard's leader for the layout. If the leader died in between, the client went on asking it, because only a call for the range finds a new one.

The client now reads the shard again after 250 ms with no answer. That costs a distant caller a further read at most every 250 ms.
