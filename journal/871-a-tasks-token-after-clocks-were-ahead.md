# A task loses its token after its cell's clocks were far ahead

- Bug: review-871
- Status: open
- What happened: A token for a lease whose epoch was a year ahead was refused once the certificate that signed it had expired.
- Test: `TestATaskKeepsItsTokenThoughItsCellsClocksWereOnceAhead` in `internal/auth/credentials`
- Found by a random generator: no

## How it showed

The fix in [827](827-a-tasks-token-from-an-expired-certificate.md) caused this, and named it as a cost. An independent review confirmed it with the test above.

## The cause

That fix takes a lease's epoch for the date of its grant. Epochs never go back, so they stay ahead once most of a cell's clocks have been.

## The fix

None was built. The earlier fix stays, because the hole that it closed needed no fault, and this bug needs most of a cell's clocks to be weeks ahead.

A date in the token would not help, since the holder of an expired certificate could choose it. Accepting any epoch that is still in the future would only put the failure off
until that date. Giving running tasks new tokens would close both this bug and the rest of suspects-16.

## The tests

The test above is expected to fail.

## The cost

None.
