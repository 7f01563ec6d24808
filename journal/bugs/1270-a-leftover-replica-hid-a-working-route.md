# A trusted replica with no leader hid a working route

- Bug: review-1270
- Status: fixed
- What happened: A cache of routes replaced a range's working route with that of a trusted replica which the range had dropped, and then ignored the range's real members.
- Test: `TestATrustedReplicaWithNoLeaderDoesNotHideAWorkingRoute` in `internal/platform/routecache`
- Found by a random generator: no

## How it showed

An independent review read [1195](1195-routes-from-before-a-trust.md) beside [1000](1000-a-trust-that-took-effect-in-some-ranges.md). The test confirms it. It was not played with real processes.

## The cause

An operator also trusts replicas that had been moved away. Such a replica stays for a minute, with no leader and with a term from an epoch that its range never reaches. The fix for 1195 let
that term outrank every real one, so a client that heard it could be without a leader for 5 s.

## The fix

A later epoch replaces a route only if it names a leader. A route that has no leader gives way to one from an earlier epoch that has.

## The tests

The test fails without the fix. The first case of 1195 was run again with real processes, and both streams flowed.

## The cost

None was found.

## Review

An independent review saw the test fail without the fix. It read the rule for each order of epochs, with and without leaders, and found no fault.
