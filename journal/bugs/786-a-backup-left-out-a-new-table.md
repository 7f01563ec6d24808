# A backup left out a table from before its cut

- Bug: records-K8
- Status: fixed
- What happened: A backup exited 0 without a table that had been written 23 s before its cut, although it held a later write to another table.
- Test: `TestABackupHasEveryTableFromBeforeItsCut` in `internal/multicell/backup`
- Found by a random generator: no

## How it showed

An independent review took one range's majority away, started a backup, created a table and wrote to it, and brought the range back.

## The cause

The tables were listed once, at the start. Taking the cut then waits for every range, for up to two minutes. The documents admitted only
"the second before the cut".

## The fix

Before it reads anything, the backup waits until every range has passed the cut, with a new step, `await`. It then lists the tables again. If there is
a new one, it takes a later cut that includes it. A table that is created after that second listing can hold nothing from before the cut.

Listing again as soon as the ranges have been given the cut is not enough, because the cut is then still at least half a second ahead.
The sentence in docs/operations/backup.md is gone.

## The tests

The test creates a table during each of a backup's steps in turn, in a model fleet. The backup must have it, unless it came while rows were being read.

## The cost

One more call to each range, and one more listing. The directory must now answer for the first second or so of a backup, and not only at its start.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
