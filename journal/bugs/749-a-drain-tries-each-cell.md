# A drain tries each cell in turn

- Bug: fleetsim-7
- Status: fixed
- What happened: A drain never ended if the cell that it preferred could not place a copy.
- Test: `TestStoryADrainGoesAroundACellThatCannotPlaceACopy` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

With a rack down in a third cell, a span with no standby was sent there, given up, and sent there again, for 90 s.

## The cause

`destination` ignored the cell in which the span's last copy had been given up.

## The fix

It now takes the next possible home after that cell, in order of name. Merely leaving that cell out, as the trial patch did, would let two bad cells take turns for ever.
Balancing still tries the same cell again, since it has no other to give a share to, and nothing waits for it.

## The tests

The story above. It has one bad cell, and none has two.

## The cost

After a failed try, a span may go to a cell that is not the emptiest. Balancing evens that out later.

## Review

An independent review read the change, and found nothing.
