# A late report freed a standby that was ahead of its restored home

- Bug: review-1741
- Status: fixed
- What happened: In the simulation, a standby's report arrived 25 s late, after its home had been restored. The directory dropped that standby without keeping it, and a write that had waited for it was lost.
- Test: `TestStoryAStandbyIsKeptThoughALateReportSaysThatItFollowsItsRestoredHome` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

Seed 2 of a story for [1740](1740-a-restore-that-was-undone-freed-an-old-standby.md) still lost a write after that fix. A link had been mended, and had delivered what it held just as the standby's successor was complete. One restore is enough for this.

## The cause

The directory took a standby that it could hear, and that reported a flowing stream, to have compared itself with its home. It cannot know how old a report is.

## The fix

Only the home's word counts for that. If the home says that the standby has not compared itself with every range's present leader, the directory waits while the standby seems to be copying.
If it does not seem to be, or does not know its lag, it is kept unchecked, as a silent one is. A broken stream copies nothing more, so its report still counts. The story fails without the fix.

## The cost

After an election at a home, the replacement of a working standby can wait for the home's next figures, which takes about 6 s. A stalled standby can be kept as a remnant until its cell has checked it.

## Review

An independent review found that the same late report still lost the write if the home was silent at that moment. See [1900](1900-a-late-report-freed-the-standby-of-a-silent-home.md).
It read that the pulls of an idle or a saturated stream also give the home its word, so the new wait ends. It did not run a late report of a broken stream, which is still believed.

The review also ran `cellstone drill cell-drain --only slower-standby --seed 3477189322` on four cores, with the default load, and it failed with `no_progress`. The cause is not this wait, which the stuck spans never reached.
Their successors lagged by 3 to 7 s over the long link, and a standby is not replaced by a copy that is over a second further behind. A build from before these fixes was stuck in the same way. [2061](2061-a-busy-stream-lags-on-a-long-link.md) says why the lag is that long.
