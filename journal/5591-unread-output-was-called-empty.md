# Unread output was called empty (console-3)

**Found.** An independent test of the console saw "Nothing has been printed" for a job in a silent cell.

**Cause.** The page went only by the number of lines, and the feed dropped the job's silent cells.

**Fix.** The feed names those cells, and the page says so if the output is unread, hidden or only partly asked for.

**Test.** `TestOutputThatCannotBeReadIsNotCalledEmpty`.

**Cost.** None.
