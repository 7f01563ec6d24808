# Teams, and a quota over many cells

> **Superseded in part.** [6750](6750-a-quota-holds-across-a-cut.md) amends it.

- Date: 2027-01-10. Status: current.
- Problem: one team's 200 tasks kept another's queued, and every token with the role `jobs` could stop any job. A quota is for the fleet, but each cell schedules alone.

| Option | |
| --- | --- |
| Each cell applies the whole quota | Three cells give three times the quota. |
| Split it evenly | A quota of 2 cores in three cells runs no task of 1 core. |
| Tell each other the usage every second | Three jobs that arrive within that second each take it all. |
| One cell owns each team, and leases out shares | The team starts nothing while that cell is down, and the shares must be stored. |
| **Bid, and then ask all the others** | Chosen. Nothing is stored, and a team with no quota costs no message. Of two cells that bid at once, at least one hears of the other. Both may back off, for a random time. |

A cell that is silent for 3 s counts with its last answer, so the quota is not strict across a cut. The alternative stops a limited team's lost tasks from running again whenever any cell is down.
A share lasts for one pass. Keeping it would save the round trip, but a cell with a long queue would never give it up. Each answer also has the urgency of the first task that waits, so quota goes to the higher priority in any cell.

Fairness is dominant resource fairness within a cell. The lines are sorted for each team, and the teams by their first line, so an offer moves one team and not all its lines.

## What remains

- A lost task on a remote lease makes no bid, and so can exceed a quota that was taken meanwhile.
- Equal priorities of one team have no order between cells: the cell where a task ends uses that quota first.
- A team's urgent task does not preempt the team's own tasks to get quota. A lower `--max-priority` does not change accepted jobs.
- Each bid asks every cell. That has not been measured with more than three.
- The console shows a job's team, but not the quotas.
