# A standby that could not reach its restored home was deleted unchecked

- Bug: review-887
- Status: fixed
- What happened: a standby with the only copy of confirmed writes was deleted, because it was replaced before it could compare itself with its restored home.
- Test: `TestStoryAStandbyThatCannotBeComparedKeepsWhatItsHomeHasLost` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. The link was cut, the home was restored, and the standby's cell was drained or failed over.
A write that had waited for the standby was then at no home and in no salvage.

## The cause

Only a pull compares the two ends of a stream.

## The fix

While a span has an incoming copy, its home reports how far it has answered the standby. The directory compares that with the standby's last watermark.
If the standby is beyond it, and has not advanced for 10 s, the standby is kept as a retired copy when it is replaced.

Waiting for a real comparison was not built: a cell behind a dead link could then never be drained. A new leader of the directory has no report from a
silent cell, and replaces its standbys unchecked.

## The tests

Both cases of the story fail without the comparison.

## The cost

The replacement of a standby that has just stopped can wait up to 10 s longer. If the home lost only entries without writes, an empty copy is kept for a salvage.

## Review

An independent review confirmed that a change of the directory's leader defeats the fix when the standby's cell is silent. That was fixed as
[review-946](946-a-new-directory-leader-and-a-silent-standby.md).
