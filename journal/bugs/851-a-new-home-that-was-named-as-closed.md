# A failover named a new home that served as one that did not

- Bug: stories-1
- Status: fixed
- What happened: A failover's answer named a healthy new home among those that had yet to serve.
- Test: `TestStoryAFailoverDoesNotNameANewHomeThatServes` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

A failover had two new homes, and one died. On 5 of 82 seeds of an existing story, the answer named both as not serving, and the command would print a false "Waiting for".

## The cause

The directory waits up to 5 s for the new homes, and judged them only at the end of that wait. It ignores a report about an earlier revision of a span's
record. If it revised the record just before the end, for example to give up a backfill into the dead cell, the healthy home had not yet reported again.

## The fix

The directory remembers which spans it saw open during the wait. Such a span counts as open while its epoch is the same, it is not fenced, and its home is live.

## The tests

The new story places the revision just before the end of the wait. Without the fix it fails with "only west-1 is dead, but the answer says that [east-1 west-1] do not serve".

## The cost

None. The wait is as long as before.

## Review

An independent review ran the new story and the old one on 25 further seeds each, and all passed. It also confirmed that the two stories which
[850](../850-tests-that-passed-by-luck.md) changed still fail when their mechanisms are taken out.
