# A trusted replica that had left kept its range in doubt

- Bug: review-1191
- Status: fixed
- What happened: The controller never again recorded a move or a split of a range, after one report from a trusted replica that the range then dropped.
- Test: `TestMovesAreRecordedAgainOnceATrustedReplicaHasLeft` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review found it by reading, while it worked on [1000](1000-a-trust-that-took-effect-in-some-ranges.md). The test confirms it. It was not run with real processes.

## The cause

The controller remembered the highest epoch in any replica's term, and doubted each later generation from a lower epoch. If the trusted replica had already been moved away, the range never reached that epoch.
After its next move, the controller ignored all that its nodes reported of any range, until another controller took over.

## The fix

A generation is doubted only while the latest report of one of the range's members has a term from a later epoch.

## The tests

The test fails without the fix.

## The cost

None was found.

## Review

An independent review read the fix for a new controller and for a trusted node that restarts, and found nothing. The test fails when the fix is taken out.
