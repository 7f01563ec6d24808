# A new directory waits for the ranges, or for a vouch

- Bug: review-900
- Status: fixed
- What happened: A new directory failed over, with no `cell vouch`, a cell that the old directory could still renew, so a span could have two homes.
- Test: `TestANewDirectoryFailsOverNoCellWhoseRangesItHasNotReached` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review read the fix for [identity-2](743-the-leases-of-a-replaced-directory.md), and found two ways around its refusal. The directory's model
showed that the failover was accepted in both. Neither was played through to two homes with real processes.

- An operator takes a cell that is cut off with the old directory for lost, and founds another under its name. A mistyped `--cell` does the same.
- A partition leaves a cell's span manager with the new directory, and most of one range with the old one. That range renews its own leases there.

## The cause

The refusal ended when a namesake reported, or when the cell's span manager had stored the new era. Neither shows that the ranges have stopped taking the old directory's leases.

## The fix

The exception for a namesake is gone. The directory stores, for each cell, that it has enacted a record of the present era for every span that it is home to. Only
that or `cell vouch` allows a failover. The possible loss assumes that the old directory renewed the cell until then.

To keep the exception for a namesake at the same addresses was considered and rejected. An address may be a DNS name, and the documented way to replace a directory reuses addresses too.

## The tests

The one above, and `TestACellThatWasFoundedAgainInheritsNoSpanThroughANewDirectory`. That one expected the failover to be accepted before the vouch. It now expects a refusal, and
then all that it did before.

## The cost

After a directory is replaced, a failover needs `cell vouch` until every cell has reported and the cell's ranges have enacted one more record. The directory's row has one more field.

## Review

A second independent review checked the changed test, and a changed copy of the script that first showed identity-3. Both originals expected a failover with no vouch, which is the
unsafe step that this fix refuses. Both replacements keep every other check, and also demand the refusal.

- With real processes, the new script still shows identity-3 at `9fe74d7`, where 6 of 6 keys read as missing. With the fixes it passes all seven tries, the failover is refused until the vouch,
  and all 6 keys are there afterwards.
- Both tests fail when the refusal is taken out.
- The vouch now comes before the failover. With two minutes and an election between the two in the directory's model, the empty cell still did not get the name.
