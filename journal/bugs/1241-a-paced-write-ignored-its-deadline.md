# A paced connection ignored its write deadline

- Bug: review-1241
- Status: fixed
- What happened: In a test, a write with a deadline of 1 s waited a minute for a peer that acknowledged nothing.
- Test: `TestADeadlineEndsTheWaitForAPeerThatAcknowledgesNothing` in `internal/platform/pacing`
- Found by a random generator: no

An independent review of [1040](1040-a-saturated-link.md) found this by reading.

**Cause.** A node closes a connection that does not take its answers within about a minute, and so gets back the memory that they hold.
It relies on the write deadline for that. A paced connection with a full window slept instead of writing, so it never met the deadline,
and a frozen peer could hold its answers for as long as it stayed frozen.

**Fix.** The wait ends at the deadline, with the error that a socket gives.

**Cost.** None.

## Review

An independent review read the change, and found no fault.
