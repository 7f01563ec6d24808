# A task's token from an expired certificate

- Bug: suspects-16
- Status: fixed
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

That left a lease that began before the certificate expired and still runs, since no signature shows when it was made. So each node now reports a digest of the token
that it started a task with, and keeps that digest for its next run. A node that checks a token adds the token's digest to its request for a permit, if the
certificate has expired or its own time is not agreed yet. The scheduler gives that permit only if the two digests match, and without a permit a token opens nothing.

Comparing the token's rights with the job's was considered. A forger would still have had the task's own rights, and could have undone `token revoke` for the job.

## The tests

The test above and `TestATasksTokenHasOneSpelling` fail without the fix. So does `TestAnExpiredCertificateSignsNoNewTokenForAnOldLease`.
As an expected failure, it demanded that the check of the signature refuse the second token, which no such check can do. It now asks the real scheduler for the permit,
and tries three more forgeries. `TestATasksTokenDigestOutlastsARestartOfItsNode` in `internal/jobs/runner` checks the report. No test lets a certificate expire under a real task.

## The cost

The signature in a task's token has a new format. If a cell's clocks were once ahead by more than a certificate's remaining life, its epochs stay
ahead, and a task then loses its token when the certificate that signed it expires.

Each task's report and its record on the node have one more field. A task that has outlived its certificate gets no permit from a new scheduler until its node has checked in.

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

A third review took the comparison of digests out, and saw `TestAnExpiredCertificateSignsNoNewTokenForAnOldLease` fail for all four forgeries. That test is as strict as the one that it
replaces only if a node serves nothing without a permit, which it does not itself show.
