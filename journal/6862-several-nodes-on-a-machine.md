# Several nodes on a machine

## The problem
A node has one event loop. A sole leader completed 104,000 writes/s on 11 cores, and 101,000 on 4. So a large machine needs several processes. An operator could start them by hand,
but each then offered the whole machine to tasks, counted the whole disk, and voted on the time. A range of five replicas could have two on one machine.

## The choices
| Question | Chosen | Instead of |
| --- | --- | --- |
| Who starts them? | `node run --processes N\|auto` becomes a supervisor, which treats each child as the unit treats a node. | A template unit, which helps only under systemd. Or the first node as the parent, whose crash would take the others along. |
| How is a machine named? | By its first node. The others have that name in their row (`Machine`), from when they join. | A name in every row. Then a node that gains siblings would have to change its own. |
| Who runs tasks? | The first node, with the whole machine. The others have no node agent, and the scheduler leaves them out. | Equal shares, in which no large task would fit. |
| Is it the default? | No. | It opens more ports, and a node that its peers cannot reach is worse than an idle core. |
| Fewer processes than before? | Refused while a later one's folder exists. | Rebuilding their replicas. The same setting on every machine would stop all three voters of a range at once. |

`auto` is a node for each three cores and 2 GiB. At the [festival](6760-the-festival-at-full-rate.md), three nodes on eight cores held more than five.

A machine lies in one domain, so ranges of three replicas were safe already. The rule against two voters matters from five on. The brake on repair now needs two machines to be missing, and not two nodes.

## Tested
- The controller's random histories now draw one to three nodes for each machine, and check every electorate.
- The simulation's `TestSharedHostSeeds` has hosts of one or two nodes that share a clock and their power. It passed 100 seeds.
- By hand: two cells with TLS from `fleet prepare`, one with two processes on each machine. One machine was killed at 3,000 writes/s. No call failed, and every answer was right.

## What remains
- **The gain has not been measured** through this command. An earlier trial with processes started by hand ended the refusals at 200,000 writes/s, for 13% more CPU.
- Not tried: the systemd unit with its cgroups, a full disk, and a restore of a whole machine's disk. The simulation has no shared disk, and no shared hosts in its fleets.
- `fleet up` waits only for each machine's first node, so it may lay the default table out before the others have joined. Balancing then fills them.
- `node drain` and `node remove` take one node, and not its machine. Two nodes of one machine count as two accusers of a silent peer.
- Each process keeps Go's default of a thread for every core, and has its own `--snapshot-rate`.
- A controller of an earlier release would drop `Machine`, so finish an upgrade before using the flag.
