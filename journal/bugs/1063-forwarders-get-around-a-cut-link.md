# One cut link stops JSON, gRPC and Redis for a third of the keys

- Bug: records-K4
- Status: fixed
- What happened: While one link between two nodes was cut, calls that either node forwarded failed for every key that the other led.
- Test: `TestJSONAndRedisAreServedAtBothEndsOfACutLink` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review cut one link inside a cell. After 67 s, 7 of 24 keys still failed at one end, whose `/readyz` passed.

## The cause

A node forwards these calls through a plain Go client. Only the internal client had [a relay](../580-one-cut-link.md), and Raft has no reason to move a leader for one cut link.

## The fix

The forwarders' dial races the direct path against tunnels through up to three other nodes of the cell, each 250 ms after the last. The relay of internal commands could not be
used as it was, because it connects onward as a node. A tunnel only copies bytes, so the caller's token and TLS go from end to end. Only a node may ask for one.

A refused connection almost always means a stopped node, which clients dial many times a second. So tunnels are then tried at most once a second for each address, for 250 ms at the most.

A Go client on another machine has no such detour. Its link to a node is not one of the cell's.

## The tests

The test above fails without the fix, and replaces a script. `TestADetourIsTakenOnlyAroundACut` and `TestDialingAStoppedNodeIsQuickAndSparesTheRelays` check the choice of path.

## The cost

A hello has a new field, `tunnel`. Calls on a connection that was open before the cut still wait or fail until the client gives that connection up, after about 3 s.
A tunnel is kept after the link has healed, until it is idle for a minute or fails, and meanwhile adds a hop. Speed was not measured.

## Review

An independent review asked a node with TLS for a tunnel, a relay and a peer's connection, with no token, with each role and with a task's token. All were refused.
By reading, a tunnel cannot loop unless a node asks for each hop, and it sends nothing twice, since it is chosen before any request is written.
The drill `cut-link` passed.

A second review took the detour out, and the test failed.
