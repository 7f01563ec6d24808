# A new controller did not know that a split had been given up

- Bug: review-1192
- Status: fixed
- What happened: A new controller let nodes that `node trust` had given up serve their range again, if the map had kept their split and no trusted node had reported to it.
- Test: `TestNodesAreStoppedForAChangeThatWasGivenUpThoughTheMapHasIt` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review of [935](935-a-majority-that-was-given-up-serves-again.md) took this case from that entry's own text. The proof there does not cover it, because those nodes are in touch with a controller whose predecessor knew of the trust.

## The cause

The map cannot take back a split. The controller kept the trusted generation only in its memory.

## The fix

The map's record of the range has the trusted generation too.

## The tests

The test now also asks a new controller, and fails there without the fix.

## The cost

A range in the cell's map has one more field, `trusted`, which is left out in every other case.

## Review

An independent review read the fix for a replica that only lags, and found nothing. The test fails when the fix is taken out.
