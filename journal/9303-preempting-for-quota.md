# Preempting for quota

- Date: 2027-01-10. Status: current. It amends [6601](6601-teams.md).
- Problem: a checkout task of priority 90 was still queued after 45 s, beside idle nodes, because its team's preemptible tasks had the quota ([bug 9303](bugs/9303-urgent-tasks-waited-for-preemptible-ones.md)). They may be in any cell.

| Option | |
| --- | --- |
| Preemptible tasks count for no quota | One team could take every idle core, which quotas are there to prevent. |
| Let the urgent task exceed the quota while its victims stop | It starts 10 s sooner, but a quota is promised to hold. |
| Each cell hears what is lacking, and stops so much | With 27 cells, up to 27 times too many are stopped. |
| Ask one cell to free an amount | A victim that exits between the bid and the request is counted twice, so a repeat stops more. |
| **Stop one's own, and ask others to go down to a level** | Chosen. The request is safe to repeat. Answers to bids now say what preemptible tasks hold, by priority. |

A task is stopped only if the quota would then suffice, and if the cell has room for the urgent one. Otherwise the victim would get the quota back, and be stopped again without end.
A line that lacks only that room counts as stuck, so it moves to a cell that has some.

## What remains

- A cell's own tasks go first, even if another has some of a lower priority. Those in a silent cell are not stopped.
- If the room too is another team's preemptible tasks', the two graces follow each other.
- Until protocol 15 is active, only the urgent task's own cell stops any.
