# Tasks lost a cell's keys when their scheduler's machine lost its route to it

**Bug:** relay-3, found by an independent test of the clients.

**How it showed.** The machine with east-1's scheduler was cut from all of north-1. Every task of east-1 then got `no_permit` for north-1's keys until the cut healed, although the task's own node reached them.

**Cause.** A range asks the task's scheduler for its permit. The range client looked for a relay only in its own cell, all of which was cut from that machine ([journal 580](../580-one-cut-link.md)).

**Fix.** For urgent commands, which carry permits, leases and jobs, a path check also tries one node of the target's cell, after those of its own.

**Left as it is.** The streams of users' tables do not take that path. So the ranges that such a machine leads still hold up their stream until the cut heals. No promise covers several cut links at once, status reports it,
and the drill `backlog/stalled-range` depends on it to show that a standby is always a prefix of its home. That drill needs another way to stall one range before this can change.

**Test.** `TestCallsReachANodeThatOnlyItsNeighborsReach`, which failed before. In the tester's script, all 64 writes of the task now succeed.

**Cost.** One more dial in the check of a silent node of another cell.
