# A salvage just after a home is restored lists nothing

- Bug: review-1252
- Status: open
- What happened: One second after a home was restored from old disks, a salvage of its standby gave no error and no `uncertain` notice, and did not list a lost write that had waited for that standby.
- Test: `TestASalvageOfAStandbyIsNotEmptyWhileItIsComparedWithARestoredHome` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

In the scene *home-restored* of [the check of the promises](1210-a-check-of-the-promises-after-the-second-fixes.md), with seed 81117111, `cell salvage STANDBY` ran 1 s after the restore. It did not list a lost write that had been made
with `--wait-remote`. Seven seconds later it listed all of them. The first answer's JSON was not saved, so that its list was empty is inferred from the log and the code.

This was first taken for a mistake in the scene. An independent review pointed out that `docs/cells.md` promises that an empty list means that nothing is kept.

## The cause

This comes from reading the code. `retiredRemnants` in `internal/server/adminserver/salvage.go` answers with an empty list, and the command exits with 0, until the directory has made a remnant of the standby's copy.
It never asks whether a stream into that cell is broken, or has yet to be compared with its home. The window is longer if the link between the two cells is cut.

## The fix that is left to try

No fix has been tried. Refuse with `not_ready` while a span whose standby is in that cell is broken, or has not been compared with its home since the home restarted.

## The test

The test is marked as expected to fail. Fake cells report a stream that is broken and still being compared, and the map has no remnant, so nothing rests on timing. It accepts a refusal, a list, or `uncertain`.
It does not cover the time before the standby has noticed the restore, or a cut link. A fix needs tests of those too.
