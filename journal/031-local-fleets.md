# Local fleets: processes, ports and crowding

## The problem

The command line, the demo, the drills and the tests all need a fleet of real processes on one machine. Several run at
once, some with 38 nodes on 2 cores, and their owners get killed. A fleet that leaks a process, signals a stranger or
loses a port makes every test above it flaky.

## No daemon

A supervising daemon would be one more process to lose, and `dev` commands must work when everything is broken. So a
fleet is only a folder: `fleet.json` under a file lock, which any command can act on. Signals take no lock, so that a kill
never queues behind a slow disk copy.

The price is that process IDs go stale. We store the boot ID and start time with each, and open a pidfd before checking
them, so the check and the signal concern the same process. Owners that stay alive (the demo, tests, `dev up` in the
foreground) also ask the kernel to kill their nodes when they die. A node that has replaced itself after a disk failure
can lose that tie; `dev down` still finds it.

A wrong guess: that init collects an orphan at once. On our test machine it took 1.8 s. `kill` first waited 200 ms for
that, in vain, which added to every fault. It now returns when all threads have exited, which is when the port and the
data folder are free. Only `down` waits for the process table, for at most 3 s.

## Ports

A node keeps its address for life, so its port must stay free while the node is dead.

| Option | Why not |
| --- | --- |
| Listen on port 0 and remember it | It lies in the ephemeral range, so any outgoing connection can take it during a restart. |
| A random run of free ports below that range | A fleet that is down looks free. Two fleets of 38 overlap about once in 360 (derived: 75 of 27,304 starts). |
| An address in 127/8 for each fleet | No collisions, but port forwarding and proxy exceptions usually know only 127.0.0.1. |
| **A random run, avoiding the ports of the user's other fleets** | Costs one small file in the temporary folder, listing the fleets' folders. |

## Threads

Each Go process sizes its scheduler for the whole machine. We measured `dev up --nodes 30 --batch 8 --domains 5` and 6 s of
`bench checkout`, setting `GOMAXPROCS` by hand. The machine was very busy with other work (load average 26 to 86), so
settings were alternated, and only the direction can be trusted.

| Cores | Writes/s | Threads a node | p99 in ms, each run | Needless elections |
| --- | --- | --- | --- | --- |
| 2 | 1,000 | 2 | 881, 293, 81, 175, 332 | 11 |
| 2 | 1,000 | 1 | 76, 146, 174, 139, 74 | 1 |
| 32 | 5,000 | 32 | 14, 8 | 0 |
| 32 | 5,000 | 4 | 18, 11 | 0 |
| 32 | 5,000 | 1 | 8, 8 | 0 |
| 32 | 30,000 | 32 | 194, 58 | 0 |
| 32 | 30,000 | 3 | 67, 26 | 0 |

We expected a large saving in CPU and memory, and found little: 27 to 31 MB a node either way, and the same 13 to 14
cores at 30,000 writes/s. The gain is in the tail, when the machine is full. So a node gets four times its fair share of
the cores, at least one and at most all, unless `GOMAXPROCS` is set. Fleets of up to four nodes are unaffected.

The 38 nodes settle in 2 to 8 s on 32 cores, and in 13 to 14 s on 2.

## Smaller choices

- `down` kills. Whatever was acknowledged is on disk, a planned stop has nobody to hand over to, and every `down` and `up`
  then rehearses the restart of a whole cell.
- `wipe` and `restore-disk` leave a node as they found it, running or dead. A schedule can then hold a node down, and a
  one-line command still shows it catching up.
- The fleet remembers that it was founded, and never asks again. Otherwise a wiped first node would be invited to found a
  second cell.
