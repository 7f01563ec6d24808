# Later disks erased a write that a restored cell had taken

- Bug: shown-19
- Status: fixed
- Found by: an independent test of the faults that the project's records admit
- Tests: `TestStoryARestoredCellClosesTheSpansThatLackNothing` and `TestStoryATrustClosesOnlyTheSpansThatLackWrites` in `internal/lab/sim`

## How it showed

Status said `went_back`, and a table with no standby took a write in that cell. The operator put the later disks back, and the table served without it.

## The cause

Each range was judged by itself, though disks are restored, and put back, a cell at a time.

## The fix

While any home shows a restore, the cell's span manager holds all its other homes closed. [8503](../8503-a-restored-cell-is-closed-as-a-whole.md) has the options and the cost.
