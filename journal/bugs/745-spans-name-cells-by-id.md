# Spans name their cells by ID

- Bug: identity-3
- Status: fixed
- What happened: Through a new directory, an empty cell inherited the spans of a lost cell of the same name, and overwrote their last copy.
- Test: `TestACellThatWasFoundedAgainInheritsNoSpanThroughANewDirectory` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

A cell was destroyed and founded again, and the directory was then replaced. If the new directory heard the new cell first, that cell often became the home of the old one's spans.

## The cause

Spans named cells by name. Two records of one name were merged by a revision that each directory counts from 1.

## The fix

Each span has `Holders`, the ID of every cell that it names. When two cells share a name, a merge keeps the one that the spans name, and a span manager takes up no copy
that names another ID. A directory that finds it has confirmed a namesake begins a new era. No wall clock has a say, as it did in the trial patch.

The ID is beside the copies and not in `fleet.Copy`, since a copy is compared by value in many places that know only the cell's name.

## The tests

The one above, which then passes the name on by the documented steps, and `TestACellHoldsNoCopyOfItsNamesake` in `internal/multicell/spanmanager`.

## The cost

Each span's record is longer by two or three names and IDs.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone. That reproduction ends with a failover of the lost cell, which since [review-900](900-a-successor-waits-for-the-ranges.md) needs `cell vouch` first.
