# A restore was forgotten with the directory

- Bug: tools-4
- Status: fixed
- Found by: an independent test of the operator's tools
- Tests: `TestTheRecordOfARestoreOutlivesTheDirectorysDisks` and `TestARestoreBeginsOnlyOnceACellHasItsRecord`

## How it showed

The test interrupted a restore and replaced the directory. The repeat was refused with `table_not_empty`, at 9 keys of 80.

## The cause

The claim was a row in the directory's metadata range, and cells give a new directory back only the map.

## The fix

The claim is now `fleet.Map.Restores`. Its begin and its end are answered only once a cell has stored the map, since a forgotten end would let a later repeat bring back deleted keys. The record counts the restores that have ended, and the count outranks the era in a merge, so a restored directory can end a claim without overruling a later one. A new directory does not answer for it until the cells have had time to report. A cell that stands alone keeps its rows, and a fleet reads the old row until its map has a record.

## What was rejected

A copy of the row in every cell would need its own rules for silent and restored cells, which the map has already.

## The cost

A new restore is refused with `unconfirmed` while a restarted directory waits for a cell. Its begin and its end each take two more round trips to a cell.

## A mistake on the way

Calls to the directory are refused as `unreachable` during its elections, where reads of the row had been `not_ready`, and the command took that for final. It now waits (`TestAnElectionInTheDirectoryIsWaitedOut`).
We found that by reading, after `TestBackupsGoBetweenACellAndAFleet` had failed twice with the race detector on two cores. There its 18 nodes starve the directory, which had about 90 terms in one run. In the other, `create-table` gave up after 2 minutes.
