# A silent standby was never replaced after a trust

- Bug: review-1902
- Status: fixed
- What happened: In the simulation, a home was trusted while its clocks were an hour ahead, and they were then put right. When its standby failed, that was not replaced in two minutes, though its successor was complete.
- Test: `TestStoryASilentStandbyIsReplacedThoughItsHomeWasTrustedWithItsClocksAhead` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1740](1740-a-restore-that-was-undone-freed-an-old-standby.md) looked for ways in which its new wait might not end. With a delay of 100 ms between cells, one of three seeds was stuck. With 600 ms, all four were.

## The cause

The replacement waits until the successor's lag is less than the home's uptime. After a trust, that uptime was counted from the trust's date, by the wall clock. So it stayed at zero until the clocks had passed that date again.

## The fix

The span manager also counts, by its monotonic clock, from when it first saw the trust, and reports the longer of the two times. It cannot have seen a trust before that was made. The story fails without the fix.

## The cost

There is none.

## Review

A second independent review read the change for an uptime that is overstated, and found none. It wrote no new story.
