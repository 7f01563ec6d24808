# A failover that a new era drops is answered at once

- Bug: review-904
- Status: fixed
- What happened: If an era began just after the fence, the call for a failover got no answer, and the spans stayed fenced until it timed out.
- Test: `TestAFailoverThatANewEraDropsIsAnsweredAtOnce` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review began an era at each moment of the first second after a fence, in the directory's model.

## The cause

The call waited for its promotion to end. A promotion whose failover was dropped before it started never ended, and one that had started said nothing until it had waited out the leases.

## The fix

The call also ends when the era does. The command takes that answer as a reason to ask again.

## The tests

The one above.

## The cost

None.

## Review

A second independent review saw the test fail without the fix, and read the change. It found no fault.
