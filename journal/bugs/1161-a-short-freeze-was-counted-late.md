# A short freeze was counted late

- Bug: review-1161
- Status: fixed
- What happened: a node that had been frozen for 170 ms did not add that to its lags when a peer showed it.
- Test: `TestAShortFreezeIsCountedAtOnce` in `internal/replication/celltime`
- Found by a random generator: no

## How it showed

An independent review attacked [the fix for review-1123](1123-a-step-back-was-taken-for-a-freeze.md) in the package's model of a network.

## The cause

That fix ignores a peer's lead for up to 2 s if the peer's wall clock is close to this node's cell time. After a short freeze it is close without any step back.
Lags could then be too short by a few tenths of a second.

## The fix

The lead is ignored only if the peer's wall clock is also behind the peer's own cell time by more than the tolerance, as it is after a step back.

## The cost

There is none.

## Review

An independent review read the fix beside the wait of [1148](1148-a-woken-leader-shortens-a-ttl.md), and found nothing. The test fails when the fix is taken out.
