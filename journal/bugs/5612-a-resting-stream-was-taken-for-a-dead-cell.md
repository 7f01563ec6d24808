# A resting stream was taken for a dead cell

- Bug: badges-3, caused by [5585](5585-a-dead-cell-was-called-reachable.md)
- Found by: an independent test of that fix
- Test: `TestACellWhoseStreamRestsIsAlwaysHeardByOthers`

For a running cell that only its standby could reach, 8 of 20 statuses left out the warning against a failover. Status looked at the lag again after 300 ms, but a stream at rest pulls only once a second. It now waits 1.2 s. We first tried 1.3 s, which made a status beside a silent cell take longer than the 2 s that a test allows.

**Cost.** In the first 2 s after a cell dies, a status can take up to 4 s.
