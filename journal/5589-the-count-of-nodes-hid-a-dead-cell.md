# The count of nodes hid a dead cell (console-1)

**Found.** An independent test of the console saw "17 of 17 live" beside a dead cell.

**Cause.** Status lists a silent cell's nodes only if the asked node remembers them.

**Fix.** The figure names the cells that it does not count. The list of hot ranges likewise speaks only for the cells that report.

**Test.** `TestTheCountOfNodesDoesNotHideADeadCell`.

**Cost.** None.
