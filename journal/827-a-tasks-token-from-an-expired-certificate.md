# A task's token from an expired certificate

- Bug: suspects-16
- Status: partly fixed
- What happened: an expired certificate could sign a task's token with any rights, and one token had many spellings.
- Test: `TestAnExpiredCertificateSignsNoTokenForALaterLease` in `internal/auth/credentials`
- Found by a random generator: no

This entry is about the two faults of that finding that concern a task's token. [828](828-ten-thousand-tokens.md) has a third, and the last
section has the other two.

## How it showed

In an independent review, a certificate that had expired nine months before signed a token with `write:*` for a new lease. And 300 of 1,000
tokens were accepted with text added, each of which would get a forwarder of its own.

## The cause

A token must outlive its certificate, so the certificate's dates were not checked. Errors in decoding the signature were ignored.

## The fix

A lease's epoch holds a time that is no earlier than its grant. An expired certificate signs for no lease whose epoch is later than its end.

A token must be in canonical base64. An ECDSA signature has two valid forms, and so has the signature within the certificate. So only the form with
the lower s is accepted, and the token's signature covers the certificate too.

An expired certificate can still sign for a lease that began before it expired and still runs, if its holder learns that lease's epoch. Closing
that needs the scheduler to record each token's hash, or tasks to be given new tokens. Neither was built. `node remove` ends such a certificate.

## The tests

The test above and `TestATasksTokenHasOneSpelling` fail without the fix. `TestAnExpiredCertificateSignsNoNewTokenForAnOldLease` shows
what is left, and is expected to fail.

## The cost

The signature in a task's token has a new format. If a cell's clocks were once ahead by more than a certificate's remaining life, its epochs stay
ahead, and a task then loses its token when the certificate that signed it expires.

## Two smaller faults

The scheduler compared each queued size with every size that it had found stuck, so one pass over 40,000 chosen sizes took 10 s. It now compares
with the last 64, and otherwise looks at the nodes. The test is `TestAPassOverManyStuckSizesIsShort`.

A new leader did not know that the last had slowed the range's time, so a lag limit of 10 s took a write at 10.5 s. It now assumes so, and may
therefore overstate by a ninth the age of a backlog that it inherits. The test is `TestALagLimitHoldsUnderTheSuccessorOfALeaderThatSlowedItsTime`.

## Review

An independent review confirmed the cost above, which has since been removed by [871](871-a-tasks-token-after-clocks-were-ahead.md).

`TestAPassOverManyStuckSizesIsShort` had exchanged its limit of 2 s for ten times the time of submitting the jobs, which was 3.8 s on the review's machine. A pass took about as long as
submitting, and 13 times as long without the fix. The limit is now four times, or 1.5 s on that machine.

A second review found that a machine which became busy after the submissions could fail that test.
It now makes one pass, and measures processor time, with the same limit. A pass took 0.7 times as long as submitting, and 21 times
as long without the fix.
