# A salvage listed a false delete before the old standby had been checked

- Bug: review-1590
- Status: fixed
- What happened: In the simulation, a salvage with `--allow-uncertain` listed among its `writes` the delete of a key that a restored home had just written.
- Test: `TestStoryASalvageListsNoFalseDeleteBeforeTheOldStandbyIsChecked` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1420](1420-a-salvage-leaves-out-a-delete-after-a-new-standby.md) found it by reading. A home went back with its clocks, and its silent standby was replaced.
The standby returned and was retired, and the story then held up the call that asks its receiver which leaders it has seen. Without such a delay, salvages every 10 ms missed that moment in four seeds.

## The cause

A straddle's `Unseen` is zero if the copy has seen every leader, and also until the copy has been checked. A plain salvage waits for the check. One with `--allow-uncertain` does not, and took zero to mean that no key was in doubt.

## The fix

Until a copy has been checked, all its deletes are listed as `maybe_deleted`. The story fails without that. It was not run with real processes.

## The cost

With `--allow-uncertain`, a real delete is in `maybe_deleted` until the check ends. That flag cannot be combined with `--forget`, so the last list has it in `writes`.

## Review

An independent review confirmed that the story fails without the fix, and ran it with 12 new seeds. It read the other ways in which a copy stops being unchecked. The cell's own check and the directory's record of it both
take the unseen leader from the same report as the verdict, and that report never has the verdict first. A span that is given up clears the mark without a check, but a salvage that begins after that lists no deletes. It found no fault, and ran no real processes.
