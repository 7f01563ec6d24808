# A home that was cut off during a move deleted its keys on its return

- Bug: review-1280
- Status: fixed
- What happened: A home was cut off while it was frozen for a move, its span was given up, and it deleted the last copy of the span's keys when it was reconnected.
- Test: `TestStoryAFrozenHomeThatReturnsAfterItsSpanWasGivenUpKeepsItsKeys` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1224](1224-a-forgotten-home-deleted-its-keys-on-its-return.md) drained a cell in the simulation, and cut it off once its span was frozen. The standby was lost, and an operator forgot both cells. After the home had returned, no salvage listed its keys.

## The cause

A frozen home that learns of a later epoch takes its move to have ended, so it sets nothing aside. But the later epoch was the one that began empty.

## The fix

If the span has been emptied since the home's epoch, the home keeps its copy, frozen or not. That is also right if the move did end, because its new home has then been given up.

## The tests

The story fails without the fix, and passes with it for twelve seeds.

## The cost

Such a copy stays until it is salvaged or forgotten again.

## Review

An independent review saw the story fail without the fix and pass with it for twelve seeds. It read the rule's two callers, and found no fault.
