# An expired certificate at a node's start

- Bug: suspects-1
- Status: fixed
- What happened: a node that had just started accepted an expired certificate, whose holder made a permanent admin's token with one request.
- Test: `TestANodeWithoutTheCellTimeRefusesAnExpiredCertificate` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review kept showing an expired `node.pem` to a node while its cell restarted, got an admin's token, and overwrote an order.
For the same reason a node whose certificate had expired was let in by a starting peer, did not use its join token, and was later refused for good.

## The cause

Until the cell time was agreed, a node ignored its clock, and accepted any certificate that had not expired before its own began
([541](../541-certificates-before-the-time-is-known.md)).

## The fix

The rules are in `credentials/peerdates.go`. A node believes its clock if that puts its own certificate in the first two thirds of its life.
A trial patch did only that, and left every node lenient that had been down for a month, had a wrong clock, or was a new signer.

Such a node now asks for the time at the addresses that it knows, and judges callers by the latest answer or by its own clock. It refuses
a caller that passes neither test, and asks again, so an honest peer gets in when it next dials.

One gap cannot be closed. A node whose clock is in doubt must accept a seemingly expired certificate from a node that it dials, or one wrong
clock would lock it out. It cannot tell a wrong clock and an honest peer from a right clock and an impostor at that peer's address. Such an
impostor needs the address as well as the certificate, and `node remove` shuts it out. docs/operations/security.md says so.

## The tests

All five cases of the test above fail without the fix. `TestACallerIsJudgedByTheReportedTimeOnlyIfTheClockIsInDoubt` has the rules,
`TestANodeWithAnExpiredCertificateAndAJoinTokenNeedsOneStart` the second symptom, and
`TestACellRestartsThoughItsSignerIsUpFirstWithAWrongClock` shows that a wrong clock locks nobody out.

## The cost

A node that starts with a wrong clock may refuse its peers' first connections, so it joins a redial later. The answer to the call `keyring` has
a new field, `now`.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
