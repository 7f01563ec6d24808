# A salvage just after a home is restored listed nothing

- Bug: review-1252
- Status: fixed
- What happened: One second after a home was restored from old disks, a salvage of its standby gave no error and no `uncertain` notice, and did not list a lost write that had waited for that standby.
- Test: `TestASalvageIsCompleteOnlyIfTheCellsStandbysMatchTheirHomes` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

In the scene *home-restored* of [the check of the promises](../1210-a-check-of-the-promises-after-the-second-fixes.md), with seed 81117111, `cell salvage STANDBY` ran 1 s after the restore. It did not list a lost write that had been made
with `--wait-remote`. Seven seconds later it listed all of them. The first answer's JSON was not saved, so that its list was empty is inferred from the log and the code.

This was first taken for a mistake in the scene. An independent review pointed out that `docs/concepts/cells.md` promises that an empty list means that nothing is kept.

## The cause

A salvage lists only remnants, and a standby becomes one only when a new copy has been backfilled and replaces it. Until then the list was empty, and the command exited with 0.
Nothing asked whether a standby in that cell had writes that its home had lost.

## The fix

Before its first page, a salvage has the cell compare each of its standbys and incoming copies with every range of their homes. It is refused with `not_ready` if a home has lost
anything, or does not answer within 5 s. With `--allow-uncertain` it goes on, and sets `uncertain`.

The first idea was to refuse while a stream reports that it is broken or still being compared. That leaves out the time before the standby has noticed the restore, which lasts for as long as the link is cut.
So the comparison is made during the call. It sends its own pulls, because a stream sends none while its cell is short of space, and that is when an operator needs `--forget`.

A promoted standby follows nobody, so an old home that is gone for good holds up no salvage. Spans of jobs are not compared, since a salvage lists no jobs.

## The tests

The test in the header and `TestASalvageOfAStandbyIsNotEmptyWhileItIsComparedWithARestoredHome` fail without the fix. `TestStoryASalvageIsRefusedUntilItCanListWhatARestoredHomeHasLost` asks again and again from the moment
of the restore, with the link up and with it cut. `TestStoryASalvageIsNotRefusedForAHomeThatHasLostNothing` asks under load, after a split and during an election.
Its seed 5 failed with a first version of the fix, which asked the right half of a split about a time that only the left half had reached.

## The cost

- A salvage takes two more round trips to the homes of the cell's standbys, with one small pull for each range.
- While one of those homes is down and has not been failed over, or is out of the cell's reach, a salvage needs `--allow-uncertain`, and so `--forget` must wait.
- Span managers and receivers each have one more request.

## Review

An independent review looked for failovers after which the comparison would refuse a salvage for good, and found none. It added three stories.

- `TestStoryACellThatReturnsAfterAFailoverCanBeSalvaged` asks while stale standbys are replaced, during a failback, and with disks that are low, nearly out of reserve, or exhausted.
- `TestStoryASalvageWaitsForADeadHomeOnlyUntilItIsFailedOver` asks a cell that is the standby of a dead home, before and after that home's failover.
- `TestStoryAnUnfinishedBackfillFromADeadHomeDoesNotHoldUpASalvage` loses the new home while it backfills the old one.

As a trial, every surviving cell also made the comparison at the end of 30 new seeds each of the fleet, recovery and going-back simulations, and each succeeded within three tries. Four tests that salvage real processes passed.

The runbook and the command's help did not say that other homes must answer, or what to do if one does not. They do now.
