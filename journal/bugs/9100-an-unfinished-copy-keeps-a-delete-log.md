# The salvage of an unfinished copy was inexact

- Bugs: salvage-7100, salvage-7101
- Status: fixed from protocol 15
- Found by: an independent test of recoveries. [7100](7100-the-salvage-of-an-unfinished-copy.md) has the symptoms and the attempts that failed.
- Tests: `go test ./internal/lab/sim -run 'TestStoryANextStandby(Lists|Doubts)'`

## Live keys were doubted, and deletes left out

On the disk of an unfinished copy, a delete that its stream had brought looked just like a row that had yet to come.

An incoming copy's range now keeps a delete log from before its first shipment until its backfill ends (`Assign.Backfills`).
A salvage takes a missing key for a delete only if the backfill's exact place has passed it, or the log has it.

- A range whose backfill began before the upgrade was finalized opens no log, since a late one would pass for a whole one. It is judged by the old rule.
- The log is emptied if the range becomes a home, whose log promises more.

## Kept writes from before a move were listed

A cut-off of zero did not say which rows were from before the move. Now the frozen home reports its highest version, the span records that as `Inherited`,
and the new home's ranges begin with later clocks. One number then divides the two epochs exactly, and `FirstCutSince` never returns less.

The new home's own clocks at its start would have needed no lift. But they differ between ranges, so the highest hides dropped writes and the lowest lists kept ones, and the home may die before it reports either.

## The cost

A backfill stores the key of each delete that its stream brings, until it ends. A span that has moved takes 29 more bytes in the directory's record.
