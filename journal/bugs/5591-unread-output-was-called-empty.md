# Unread output was called empty

- Bug: console-3
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestOutputThatCannotBeReadIsNotCalledEmpty`

## How it showed

The test saw "Nothing has been printed" for a job in a silent cell.

## The cause

The page went only by the number of lines, and the feed dropped the job's silent cells.

## The fix

The feed names those cells, and the page says so if the output is unread, hidden or only partly asked for.

## The cost

None.
