# A salvage did not list the deletes that a restored home had lost

- Bug: review-888
- Status: fixed
- What happened: a key whose delete had reached the standby came back when its home was restored, and no salvage listed it.
- Test: `TestStoryASalvageListsTheDeletesThatARestoredHomeHasLost` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. The standby was kept for a salvage, whose list was empty.

## The cause

The list is made from the retired standby's rows, and a standby keeps no trace of a delete.

## The fix

After the rows, the salvage reads from the home the keys that were last written before the loss, and lists those that the standby lacks as deleted.

The first fix went by how far the home had answered the standby. That is zero if the home went back to before its epoch or its standby's backfill, and it misses a key
that was written just before the disks were copied. Now the receiver stores, with the loss, the clock with which the home's range began its present leader's term. Every version that
the range kept is no later, and every new write is later, whatever the wall clocks do. If the range has had a second leader before the loss is found, that clock can be later than some new
writes. The check of [949](949-a-salvage-lists-a-delete-that-nobody-made.md) leaves those out, unless the cell's wall clocks went back with its disks.

## The tests

The story fails without the fix. `TestStoryASalvageListsTheDeletesThatAHomeHasLostWithItsWholeEpoch` fails without the second part.

## The cost

Such a salvage reads the span at its home too, and needs the home to answer, or `--allow-uncertain`. The protocol has two more requests.

## Review

An independent review checked this fix by reading only, and ran nothing. It found the paging sound, also across a split or a move of the home, where a key can at worst be listed twice.

**It suspects that a salvage can list a delete that never happened.** That has not been shown by a test. `findKeys` takes every key that the retired copy lacks for a deleted one, which is true only of a complete copy.
But `receiver.ahead` also reports a copy that is still being backfilled, or that has a gap, and `keepIfAhead` keeps either without recording that it was incomplete. The simplest case is a span with no standby, whose
home goes back to a moment in the backfill of a new one. Old keys that the backfill had not reached would be listed as deleted. The list says `uncertain`, but an operator who applied it would delete good data.
A retired copy could record that it was incomplete, and then list no deletes.

Tests have since shown that the suspicion is right for a copy with a gap, and wrong for a backfill. See [949](949-a-salvage-lists-a-delete-that-nobody-made.md).

A second independent review showed in the simulation the false delete that is left when the wall clocks go back too. It has since been fixed. See [1223](1223-a-false-delete-after-the-clocks-went-back.md).
