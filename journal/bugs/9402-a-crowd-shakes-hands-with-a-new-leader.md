# Slowness and new leaders open connections (surge-3, surge-5)

- Found by an independent stress test of `a70e083e`. Status: fixed.

## A crowd shakes hands with a new leader (surge-3)
**How it showed.** With TLS and 4,000 clients, a planned stop of the leader failed about 1,000 calls.

**The cause.** A client kept a connection only to the leader, and a node makes about a thousand handshakes a second.

**The fix.** A client that speaks TLS stays connected to the followers of the ranges that it uses. It dials them after a random wait of up to 4 s. One stop then opened 9 connections.

We thought that enough, but a whole rolling restart still failed 3,815 calls: it took 3 s for each node, and the next stop chose a leader whose clients had yet to return. So `node wait` now waits for that crowd. The restart then failed none, in one run on ten quiet cores.
On five busy cores it failed 1,957, while the one process of all the clients was up to 800 ms late. We did not widen the gate for handshakes, which protects a node's heartbeats.

**The cost.** A client of few ranges takes three times as many of the nodes' connections. Beside such a crowd, a rolling restart takes up to 10 s for each node. Clients of earlier releases gain nothing.

**The tests** are in `client/followers_test.go`. `TestAClientConnectsOnlyToNodesThatItNeeds` demanded a single connection, which was the bug, and now demands three.

## A scrape of every node (surge-5)
**How it showed.** 25 scrapes opened 8,600 connections, and failed 2,000 calls.

| What opened connections | Now |
| --- | --- |
| Admin calls that were slow or given up, each of which took an HTTP/1 connection | A node has one HTTP/2 connection to each other node for them. Gossip keeps its own, at a fixed rate. |
| Spares for a peer that was 80 ms late | With no evidence of loss, a node dials six, and then one a second. |
| Path checks of a node that was 400 ms late | If the kernel says that the node's machine has all that was sent, there is one check in 5 s for all cells together. |

We did not drop such checks altogether, because a proxy acknowledges what it cannot pass on.

Three rounds then opened 1,534, 525 and 405 connections, and failed no call. A fleet with no scrapes opens about 370 in that time. We measured the three changes only together.

**The cost.** Behind a proxy, cuts to many cells are found one in 5 s. A node keeps an idle connection for 90 s, where it kept it for 30.

**The tests** are `TestCallsThatAreSlowOrGivenUpOpenNoConnections`, `TestPeersThatAreOnlySlowGetFewSpareConnections` and `TestNodesThatAreOnlySlowGetFewPathChecks`. `TestHandshakesFailNoCall` plays both scenes in the soak test.
