# A new leader of the directory discards a silent standby that is ahead of its home

- Bug: review-946
- Status: fixed
- What happened: a write that had waited for the standby was at no home and in no salvage, after its home was restored and the silent standby was failed over.
- Test: `TestStoryANewDirectoryLeaderKeepsASilentStandbyThatIsAheadOfItsHome` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review showed it in the simulation. The standby's cell lost power, the home was restored, and the directory's leader restarted. The standby's cell
was then failed over. When it returned, no salvage listed the write.

## The cause

The fix for review-887 compares the home with the standby's last report, which only the leader's memory holds. With no report, `exceedsSent` suspects nothing.

## The fix

A standby whose cell is silent is no longer judged by its last report. Even a leader that has that report cannot trust it, since a standby that is cut off from the
directory goes on copying. When such a standby is replaced, it is kept as an *unchecked* retired copy, together with how far the home had sent it anything. When its cell
returns, it compares that figure with where the copy left its stream. The directory then frees the copy, or keeps it for a salvage.

The home's figure must be the one from the moment at which it dropped the standby. Our first version used the one from before the replacement, and three simulated runs listed writes
that had been kept, because the standby had gone on copying in between. So the home now reports a final figure, and the check waits for that.

Seed 6 of `TestGoingBackSeeds` then found that a receiver tried for ever to deliver a segment to a range that had gone back and been retired, so the check never ended. It now takes that for a gap.

Usually nothing is kept. A range that goes back always gets a new leader, and the home reports whether the standby has compared itself with the present leader of each range.

Storing each stream's watermark in the directory was rejected. It would rewrite the directory's row all the time, and the stored figure would still be too old.

## The tests

The story fails without the fix. `TestStoryASilentStandbyIsKeptIfItWasAheadOfItsLastReport` has the standby copy a write after its last report, and
`TestStoryASilentStandbyIsFreedIfItsHomeHasLostNothing` checks that a needless copy is freed and lists nothing. `TestStoryASilentStandbyIsFreedIfItWasCopyingWhenItWasReplaced` fails without the final figure.

## The cost

A cell that was failed over can hold an old standby until it returns or is forgotten, and the map has a remnant for it. The map, the cells' reports and the answer to a role's
assignment have new fields. If a standby that the directory cannot hear is still copying, and a range of its home elects or splits just as it drops that standby, the copy can be
kept for a salvage although nothing was lost. That list says `uncertain`.

## Review

An independent review read the check against splits, a failover of the home while the figure is provisional, and a standby that finds the loss while the directory cannot hear it, and found no fault
there. It showed that the check freed the last copy of a span that had since been given up. See [1220](1220-the-last-copy-of-a-span-that-was-given-up.md).
