# Status said that no copy was left while a node that was down might have one

- Bug: review-1413
- Status: fixed
- What happened: Status said `no_copy`, and advised a failover or a restore, although starting a stopped node might have brought the range back.
- Test: `TestStatusDoesNotSayThatNoCopyIsLeftWhileANodeIsDown` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review of [1410](1410-status-advised-a-trust-with-no-copy-left.md) found it by reading, and the test confirmed it.

## The cause

Only the range's voters had to be running. Another node may have the range from before a split, or from a move that the map missed.

## The fix

While any storage node has not said what it holds, status names it and asks for it to be started. The test fails without the fix.

## The cost

Status says `no_copy` only once every storage node is running or removed.
