# Rolling upgrades: roll, fence, activate

Nodes of different protocols refused each other, so any change of format stopped the whole fleet. A fleet that must not stall checkout cannot be upgraded that way.
The design has three steps, as CockroachDB's has. New builds first write only the old formats. Then every node is *fenced* against old builds. Only then is any node *activated*.

## Where the version lives

| Option | Why it was or was not taken |
| --- | --- |
| In the directory's record, and spread by the maps | The first plan. A lone cell has no directory, so it needs a second path through the controller. A restored directory can lower the number, so it must merge by maximum anyway. |
| The command tells every node | It makes 40,000 calls, and a node that joins or is restored later never hears. |
| **On each node's disk, merged by maximum** | Taken. Each report has the node's two numbers, and the controller answers with the cell's highest. Each hello between nodes has them too. `finalize` tells one node of each cell. |

The coordinator keeps nothing: each step follows from a fresh status. So a crash during a finalization needs no recovery but a repeat.

Two processes talk if each knows the other's fence. A hello that named only the dialer's build would not do: an old program on a restored disk would accept
connections from activated peers, and then halt at their log entries, or set its store aside as corrupt.

The stage is one variable for the whole process. Passing it to every dialer and encoder would touch most packages for a number that changes once a release.
The cost is that the simulation cannot run nodes at different stages. An exhaustive search of three nodes stands in for that
(`internal/control/upgrade`). It finds an old build with new data if the wait for every fence, or for silent nodes, is left out.

## What was shown

The test build gives every write a new kind of log entry once it is active. One run of the drill, on 18 nodes of a busy machine, took 58 s under load.
No call failed in 24 restarts, and the slowest four calls in a row took 826 ms. A failover of the mixed fleet took 10.4 s. Six controllers were killed during the finalization.
With the gate taken out of that build, old nodes halt and the drill fails. That run takes 270 s, so CI leaves it out.

## Limits

- A finalization waits for every node. At 30 failures a day, an operator must first remove the dead ones. Letting a dead node catch up later is nearly safe, since the hello shuts it out,
  but a paused node can wake with its old connections open.
- A new fleet starts at its build's oldest protocol. If a founder began at the newest, a directory that was founded again with a newer build would finalize an existing fleet unasked. [8002](8002-a-new-fleet-starts-at-the-newest-protocol.md) has replaced this.
- A node that is restored from before the fence, and run with the new build, may fetch new formats in the moment before it hears its first hello or report.
  If it is then started with the old build, that disk is as good as lost. Its peers refuse it.
