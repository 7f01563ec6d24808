# The last copy of a span that was given up could be deleted unseen

- Bug: review-1220
- Status: fixed
- What happened: after `cell forget` had emptied a span, an older copy in another cell held its keys, but no salvage listed them, and the copy was then deleted.
- Test: `TestStoryASalvageListsEveryKeyOfASpanThatWasGivenUp` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1023](1023-a-lost-span-could-not-be-given-up.md) showed two cases in the simulation.

- A cell was failed over, and its heir was lost and forgotten before it had a standby. The first cell returned with every key. Its salvage listed only the write that the first failover had
  dropped, so `cell salvage --forget` would have deleted the rest.
- A silent standby had been replaced unchecked. The home and the new standby were lost and forgotten. When the old standby returned, the directory freed it with no command from anybody.

## The cause

A retired copy is compared with the history that the span had when the copy was retired. Giving the span up discards that history, and the copy's record did not say so.

## The fix

Giving a span up marks each of its retired copies as `whole`. No check frees such a copy, and its salvage lists every row, followed by the dropped writes as before. The mark is part of the copy's
name, so a `--forget` whose list was made before the span was given up does not delete it. `cell forget` says when older copies remain.

## The tests

The story and `TestStoryAnUncheckedStandbyOfASpanThatWasGivenUpIsKept` fail without the fix. `TestForgettingASalvageKeepsACopyThatHasSinceBecomeTheLast` checks the name.

## The cost

Such a salvage is as large as the span, and the command holds it in memory. The map, a salvage's request and a remnant's name each have a new field.

## Review

An independent review read what a salvage lists for each kind of retired copy, ran both stories with twelve seeds, and found no fault.
