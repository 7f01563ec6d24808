# Leaders that kept moving

## The problem

On separate machines ([6760](6760-the-festival-at-full-rate.md)), leaders moved hundreds of times in three minutes, and each move of a stream's receiver cost 2 to 5 s of lag. We blamed the verdicts of sickness.
Sorting the hand-overs in three clusters' logs showed that those were only the trigger.

| Cluster | Verdicts, and relapses among them | Hand-overs by a sick node | By a well one | The same two, for the ranges that run receivers and keepers |
| --- | --- | --- | --- | --- |
| The first, with plain writes | 137, 81 | 179 | 411 | 41, 75 |
| Durable carts | 201, 140 | 739 | 1,506 | 71, 174 |
| Ten machines a cell | 95, 42 | 135 | 195 | 33, 25 |

Of the verdicts, 80 to 89% were for the CPU, and over half of the 90 nodes had one. A machine's nodes fell sick together, and the machines took turns.
The logs do not say why a well node handed over, and they include the fleets' first minutes and a failover. But the controller gathers a quiet copyset's leaders on one node 10 s after any change, and the next verdict scatters them again.

## The options

| Option | |
| --- | --- |
| Let the probation double under load too | Not built. In one cell, nodes on three machines of six were already sick together. More would put all the leaders on the rest. |
| Have nodes report their worst CPU delay of the last 5 s, as they do for disks | Not built. The turns are further apart, and among three nodes one fault would hide the next. |
| **Remember the peers' slow spells for 20 to 40 s** | Chosen. A node must be three times as slow as what more than half of them have lately been. A node that hardly runs is judged as before. |
| **Gather no leaders for a minute after a voter falls sick or is cured** | Chosen. Gathering only saves some CPU. A leader with too much to do is still relieved at once. |

In the scripted test, 3, 6 or 9 nodes have busy neighbors by turns. Verdicts used to go on for ever, and now end within two rounds. One that then limps is sick within 0.8 s.

## What remains

- **Neither change has been measured on separate machines.** One quiet machine gave no verdict at all, with or without them.
- If no more than half of the machines are ever short of CPU, they still fall sick, and a busy peer can hand ranges back to them.
- A receiver that moves still costs its stream seconds.
