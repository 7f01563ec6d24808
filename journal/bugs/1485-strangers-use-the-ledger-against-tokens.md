# Strangers could have a token refused, or its connections closed

- Bug: review-1485
- Status: fixed
- What happened: When tokens held most of the listeners' ledger, idle connections with no token made the node close connections that had one.
- Test: `TestStrangersEvictNoTokenThatNearlyFillsTheLedger` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1064](1064-the-listeners-limits-add-up.md) filled a ledger as a node's seats do when each has an idle Go client with a question about routes, and then let strangers connect.

## The cause

Strangers kept an eighth of the ledger, and tokens paid for the rest of any excess. Also, a stranger that had been evicted counted as a token does until its work had ended,
so a flood of them made the node crowded, and busy tokens were refused.

## The fix

Tokens lose connections only when they pass the limit by themselves. Strangers have what the tokens leave, and at least a sixteenth. Evicted strangers have a sum of their own, which only slows the accepting of connections.

## The tests

The test above and `TestEvictedStrangersWhoseWorkHasYetToEndCrowdNoToken` fail without the fix.

## The cost

The sum can pass its limit by a sixty-fourth of `--memory`, which `TestTheLimitsThatACallerCanFillFitInMemoryTogether` now counts. While tokens fill the ledger, strangers are sure of half as much room as before.

## Review

An independent review read this fix and that of [1486](1486-large-writes-fill-the-ledger.md), and found no fault in either. The one test that they changed became stricter.
With real processes, it found that questions about routes could fill the ledger ([1490](1490-questions-about-routes-close-connections.md)), and that floods can take the smallest node past its memory ([1491](1491-floods-with-writes-pass-the-least-memory.md)).
