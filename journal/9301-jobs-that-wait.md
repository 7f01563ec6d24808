# What jobs that only wait may cost

- Date: 2027-01-10. Status: current. It amends [6604](6604-schedules.md).
- Problem: every second, each held job asked about every job before it, at any remove, and each answer took a confirming read. 1,238 jobs of one team stopped the scheduler ([bug 9301](bugs/9301-waiting-jobs-stopped-the-scheduler.md)).
  A scheduler also tests every waiting task's condition at each step, so thousands of calls in flight cost more than their sum.

| Option | |
| --- | --- |
| A quota of waiting jobs | Jobs are never refused for load, and the pipeline was a reasonable one. |
| The home tells the jobs that wait | It must store who waits, and tell them again after any failover of either side. |
| One call for many names | The fewest calls, but a new method, with the old way beside it until an upgrade is finalized. |
| **Share each question, and pace them** | Chosen. It needs no format. |

Four changes, each for its own part of the load:

| Change | Without it, for that pipeline |
| --- | --- |
| Only direct prerequisites are polled. | 239,000 calls a second, and 14,450 with it. |
| Jobs that wait for the same run share one question. A cell is asked 32 at a time, 20 ms apart. | 14,450, and 239 with it. |
| "It has yet to end" is answered with no read. Nothing follows from it, so a stale one does no harm. | A read for each of those. |
| Searches for cycles share answers for 2 s, and one pace of 2,000 questions a second. Each held job is searched from once. | 239 calls for each submission, and 14 with it. |

These are counts from the pipeline's shape. Before a cycle is reported, the search is repeated with fresh answers.
If the pace is over half a second behind, a submission is accepted unsearched, and fails a little later if it did close a cycle.

## What remains

- With over 1,600 different jobs awaited in one cell, a round takes longer than a second, and every team's dependents of that cell start so much later.
- Each asking cell has its own pace, so one cell can be asked at a multiple of it.
