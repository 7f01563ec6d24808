# A stalled reader of the log hung the node

This is core-8, found by an independent test of one cell.

**How it showed.** Once the pipe on a node's stderr was full, its event loop or its controller stopped at the next line, and SIGTERM did not end it.

**The cause.** Each line was written on the goroutine that logged it.

**The fix.** Lines go through a queue of 4,096. Those that do not fit are dropped and counted. The node's last words on stdout and stderr wait for at most 2 s.
A plain queue would lose the lines just before a crash, which matter most. So a caller waits for its line, but only until the oldest line is 20 ms old.

**Test.** `TestAStalledReaderOfTheLogHoldsUpOnlyOneLine`. **Cost.** A switch of goroutines for each line.
