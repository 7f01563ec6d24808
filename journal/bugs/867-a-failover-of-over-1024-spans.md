# A failover of over 1,024 spans in one stream forgot where some were cut

- Bug: review-867
- Status: fixed
- What happened: A stream kept the cut-offs of only 1,024 spans, so a salvage would have listed all that the others had written in their epoch.
- Test: `TestAFailoverOfManySpansKeepsEveryEndUntilItIsCollected` in `internal/multicell/stream`
- Found by a random generator: no

## How it showed

An independent review took 1,034 spans out of a receiver in one step, as a failover does. Ten had no cut-off afterwards. No real fleet of that size was run.

## The cause

The list of ends was cut to its last 1,024, even if the directory had yet to collect the others. A span with no end is reported with a cut-off of zero.

## The fix

An end stays for as long as the map has a retired copy that awaits it.

## The tests

The test above fails without the fix. It also checks that the list shrinks again.

## The cost

None was found.

## Review

An independent review read the change, and found no fault in it.
