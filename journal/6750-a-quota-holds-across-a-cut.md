# A quota holds across a cut, and a remote lease preempts

- Date: 2027-01-10. Status: current. It amends [6600](6600-preemption.md) and [6601](6601-teams.md).
- Problem: a silent cell counted with its last answer, and a cell asked only when it had tasks to start. So two cells that could not reach each other each took all that was left,
  and a cell that had never bid counted a silent one as empty. Four tests in `quotas_test.go` failed on that code.

| Option | |
| --- | --- |
| No start without every cell's answer | Strict, but one dead cell stops every limited team until its failover. That breaks P20. |
| An even part of the quota for each cell during a cut | Of 27 cells, a job's home could use a 27th while any one cell is down. |
| An even part of what is free | Every cell must agree on what was free, and a new leader knows nothing of it. |
| Tasks that have run keep their quota with no bid | A task on its way between cells is counted by neither, and would then exceed the quota for good. |
| **A majority notes each claim, and passes on those of the silent** | Chosen. Two majorities share a cell. One dead cell of three costs nothing. A minority keeps what it has. |

A cell now keeps its allowance until its next round, so a task that replaces another needs no round trip. A lost task that finds no room keeps its quota too.
A failed cell's claims count for 5 s more. Without that, its team's batch work in a third cell took the quota before the standby had opened the shards.

## A remote lease that preempts

With the standby behind, a lost checkout task could leave only for free room, and a full fleet has none. The host now overbooks a node with the reservation, as it does with an offer,
and each relay says how much is still lacking. The task waits 1.5 s for its standby in place of 7. In the scheduler's test world it starts after 25.7 to 26.3 s, with victims that use all their 10 s.
Only checkout does this: a batch task could wait for an hour's grace, and would choose new victims each time that its offer lapsed.

## What remains

- Claims are not stored. If the one cell that two majorities share elects a leader, it knows nothing of them for up to 5 s.
- A lost task on a remote lease made no bid, until [7040](7040-an-independent-test-of-shared-machines-and-quotas.md).
- A cell that dies in mid bid counts with that bid, which may be all that was left, until its failover.
- In a fleet of two cells with one down, a new scheduler cannot rerun a limited team's task that its predecessor lost.
- The random simulations change quotas, but only stories and the drill check them.
