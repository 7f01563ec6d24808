# A table that the map had lost served on, and was in no salvage

- Bug: recovery-3, recovery-9, leads-17
- Found by: two independent tests on real processes
- Tests: `TestATableThatATrustForgotIsSalvagedWithItsNameAndExpiries`, and those in `internal/replication/multiraft/erase_test.go`

## How it showed

A trust took the metadata range back to before `orders` was made. Its ranges kept their majorities. Status showed no problem, and no salvage listed their rows.
Once the table was made again, clients that knew the old ID used the old ranges. For 25 of 60 keys, two puts that each required a missing key were both applied.

## The cause

Nodes and the controller ignored a replica whose table the map lacked.

## The fix

Such a replica stops, and gets a checkpoint with its table's name. It answers `moved`, so clients look the name up again. The controller no longer records its range as a split that it has missed.

Two simpler rules were rejected.

- **To stop any replica whose table the confirmed map lacks.** A node that cannot reach the controller may get a snapshot of a new table before the news of it. So the table must have been in an earlier map of that node's, or on its disk when it started.
- **To erase the replica once it is saved.** An operator who has restored too few disks can put the later ones back, and the table is then whole. An erased voter would also have forgotten its votes.
  So it stays until its checkpoint is forgotten, or the map gives its keys or its ID to another range.

In a fleet, a lost copy is soon made again under the same table ID. The table's row has the ID of its first range, by which a node tells the two apart.

## What is left

A node compares that ID with the one in its earlier map. If it is killed after it has saved the new map, and before it has erased the old copy's replicas, it no longer knows them for orphans.
A node that was killed within a second of the table's making may not have saved its name, and lists it as `(table N)`.

## The cost

Two fields in stored formats, and one in a report. A lost table takes its space twice until it is salvaged. Nothing is added to the path of a request.
