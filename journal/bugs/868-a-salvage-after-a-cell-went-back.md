# A salvage called kept writes dropped after a cell had gone back

- Bug: review-868
- Status: fixed
- What happened: After a failover to a standby with a gap, salvage listed every write of the epoch, with `uncertain` false.
- Test: `TestStoryASalvageAfterAFailoverToAGapIsUncertain` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review combined the fix in [784](784-salvage-before-the-cutoff-is-known.md) with a standby that had lost part of its copy.

## The cause

Such a standby reports a cut-off of zero on purpose, since it may lack any write. Nothing told that zero from an exact cut-off. The list of a standby that was
ahead of its home can also have keys that were kept, and the command said of it only that the backlog had overflowed.

## The fix

The cut-off of a copy with a gap has a flag, which the directory stores with the retired copy. Both kinds of list have `uncertain` set. They need no
`--allow-uncertain`, and can be forgotten, because waiting would never make them exact.

## The tests

The story above, and a new check in `TestStoryWhatARestoredHomeHasLostIsKeptForASalvage`, fail without the fix.

## The cost

A retired copy's record has one more field.

## Review

An independent review followed the flag from the stream to the command's output, and found no place that drops it. The story of a restored home has only gained an
assertion, so it is stricter than it was.
