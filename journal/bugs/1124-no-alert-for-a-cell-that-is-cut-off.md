# No critical alert fired for a cell that was cut off

- Bug: operations-6
- Status: fixed
- What happened: a cell was cut off and refused every read for over a minute, and no critical alert was even pending.
- Test: `TestACellThatIsCutOffSaysThatItIsUnleased` in `internal/server/adminserver`, and two stories in `deploy/prometheus/alerts_test.yml`
- Found by a random generator: no

## How it showed

An independent review ran a real Prometheus as the documents say, and left it in reach of the cell that it cut off.

## The cause

Every rule believes the node with the best news, so that one node which is cut off raises no alarm. A cell that is cut off has the best news of itself.

## The fix

Status and the gauge `cellstone_cell_unleased` now say when a cell answers but nobody who could renew its leases does. `CellstoneCellCutOff` fires if one node reports that
and another reports that the directory has not heard from the cell. Either alone can be true while every key is served: the first of one node that is cut off, and the second
of a cell that has lost only the directory.

That rule needs a node on each side of the cut to be scraped for the fleet's status. So `CellstoneRefusingKeys` also fires when any node has refused requests as `no_lease` for 90 s.

## The tests

The two stories for `promtool` check that each alert fires, and that it stays silent in the cases above and during a failover. They replace the script that showed the bug.

## The cost

There is one more gauge for each cell.

## Review

An independent review read the two rules and their stories, and found no fault. It did not run a real Prometheus.
