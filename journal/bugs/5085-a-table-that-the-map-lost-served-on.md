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

It is not erased once it is saved. An operator who has restored too few disks can put the later ones back, and the table is then whole. An erased voter would also have forgotten its votes.
So it stays until its checkpoint is forgotten, or the map gives its keys or its ID to another range.

In a fleet, a lost copy is soon made again under the same table ID. An old replica shows itself if it cannot have split from the range that now has its keys. The table's row also has the ID of its first range,
which the node compares with that in its earlier map.

## A first attempt

A node that cannot reach the controller could get a snapshot of a new table before the news of it. So at first a replica was an orphan only if its node had known the table, or had it on disk at its start.
That passed every script. But when five of nine nodes were restored in a fleet, a new range never started: the restored nodes take snapshots of the lost copy before their maps are confirmed.
Now any such replica is an orphan, and a node with a confirmed map takes no snapshot of a table that it has not heard of.

## What is left

An old copy's replica is taken for a split that the map has missed if it has moved or split, begins inside one of the new ranges, and its node no longer has the earlier map.
A node that was killed within a second of the table's making may not have saved its name, and lists it as `(table N)`.

## The cost

Two fields in stored formats, and one in a report. A lost table takes its space twice until it is salvaged. Nothing is added to the path of a request.
