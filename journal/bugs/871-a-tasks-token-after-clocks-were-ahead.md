# A task loses its token after its cell's clocks were far ahead

- Bug: review-871
- Status: fixed
- What happened: A token for a lease whose epoch was a year ahead was refused once the certificate that signed it had expired.
- Test: `TestATaskKeepsItsTokenThoughItsCellsClocksWereOnceAhead` in `internal/auth/credentials`
- Found by a random generator: no

## How it showed

The fix in [827](827-a-tasks-token-from-an-expired-certificate.md) caused this, and named it as a cost. An independent review confirmed it with the test above.

## The cause

That fix takes a lease's epoch for the date of its grant. Epochs never go back, so they stay ahead once most of a cell's clocks have been.

## The fix

If an epoch dates a lease over a minute later than its grant, the scheduler stores the time of the grant with the task. The node puts that time in the token, and
the certificate's end is compared with it.

The holder of an expired certificate could state any time. But a token is of no use without a permit, and the scheduler gives none unless the stated time is the one on record.

That time is the cell time at the grant. So a lease that is granted while most clocks are behind is dated early, and a certificate that expired after that date
can sign for it. A lease that is granted while they are still ahead is dated late, as before, and needs a certificate that is valid at that date.

## The tests

The test above now puts the time in its token, as a node does, and also checks that a later time is refused. `TestALeaseHasItsTrueDateAfterItsCellsClocksWereAhead` in
`internal/jobs/scheduler/engine` checks the record and the permit. `TestStoryATasksTokenHasItsTrueDateAfterAllClocksWereAhead` in `internal/lab/sim` fails if the node
leaves the time out. The scheduler's model node now asks for permits with the claims of its token, as a real node does. No test runs this on real processes.

## The cost

A task's row, its order and its token have one more field, which is absent unless the epoch is ahead.

## Review

An independent review checked this fix by reading only, and ran nothing. It found no way to use a false time. Reads need a permit as writes do, and a node keeps permits by the whole claim, including the time. So a forged claim can neither
borrow the permit of the true one nor cancel it. A lease's epoch and its time are set together, in one place, and are stored in one row.
