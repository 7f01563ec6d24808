# A new cell was said to have restarted

- Bug: none with an id
- Status: fixed
- Found by: a review of the release
- Tests: `TestANewCellSaysWhatKeepsItOutOfItsFleet`

## How it showed

`cell init` before the directory existed timed out, and said that the cell had restarted. In the first release it succeeded.

## The cause

A new metadata range is cold like any other, and every wait of a cold cell left its status unsettled.

## The fix

A cell that its own map does not name has the wait `unregistered`, which leaves it settled. `cell init` waits that out only while the directory answers. Otherwise it exits 0, and says what the cell waits for. The cell stays cold, since disks from before its registration look the same.

## The cost

A new problem code, and `waits_for` in the command's JSON.
