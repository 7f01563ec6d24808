# A table that no racks could hold

- Bug: tools-3
- Status: fixed
- Found by: an independent test of the operator's tools
- Tests: `TestATableGoesOnlyToCellsThatCanPlaceItsReplicas` and `TestTheReplicaLimitGoesByDomainsAndDrains`

## How it showed

The test restored a table of five replicas into a cell with five nodes, three of them in one rack. The dry run passed, and the table never started and blocked every backup. `table create` did the same.

## The cause

The directory knew only a cell's number of checkout nodes.

## The fix

A cell also reports `placement.ReplicaLimit`, by its domains and without drained nodes, and the directory gives it no home or standby beyond that. The limit never falls below a table that the cell holds, or a drain in a cell of three would send all its spans away. Dead nodes still count, since a range starts without a minority. A lag limit is still waived only by the number of nodes, so no drain can lift one.

## The cost

One field in the report and in the ledger.
