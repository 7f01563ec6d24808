# Ten thousand tokens

- Bug: aging-6
- Status: fixed
- What happened: after a fleet had had 10,000 tokens, no machine could join, though none of them was valid.
- Test: `TestTokensThatExpiredLongAgoDoNotKeepNodesFromJoining` in `internal/auth/credentials`
- Found by a random generator: no

## How it showed

An independent review made a join token for each of 30 machines a day, and was refused on day 335.

## The cause

The limit counted every token that there had ever been, and nothing deleted one.

## The fix

A keyring of over 5,000 tokens forgets those that expired over 30 days ago. Forgetting goes by the clock, and could drop a valid token or
its revocation. So a node does it only once its time is agreed, and only when the room is needed.

Tokens without a ttl, and revocations of jobs, still count for ever, each toward a limit of 10,000.

## The tests

The test above fails without the fix. `TestAClockThatIsAheadForgetsNoToken` guards the two conditions.

## The cost

`token list` no longer shows such tokens. A task whose submitter's token has been forgotten is told `not_ready`, and not `unauthenticated`.

## Review

An independent review read the change, and found nothing to change. The limit on tokens without a ttl, and on revocations of jobs, remains.
