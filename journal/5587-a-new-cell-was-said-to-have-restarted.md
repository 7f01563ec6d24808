# A new cell was said to have restarted

**Found.** A review of the release: `cell init` before the directory existed timed out, and said that the cell had restarted. In the first release it succeeded.

**Cause.** A new metadata range is cold like any other, and every wait of a cold cell left its status unsettled.

**Fix.** A cell that its own map does not name has the wait `unregistered`, which leaves it settled. `cell init` waits that out only while the directory answers. Otherwise it exits 0, and says what the cell waits for. The cell stays cold, since disks from before its registration look the same.

**Test.** `TestANewCellSaysWhatKeepsItOutOfItsFleet`.

**Cost.** A new problem code, and `waits_for` in the command's JSON.
