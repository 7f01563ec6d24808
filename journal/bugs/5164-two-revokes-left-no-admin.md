# Two revocations left no admin

- Bug: compute-7
- Status: fixed
- Found by: an independent test of jobs and tokens
- Test: `TestRevocationsAtOnceLeaveAnAdmin`, `TestRevocationsOnBothSidesOfACutLeaveAnAdmin`, `TestAnAdminThatIsAboutToExpireIsNoSuccessor`

## How it showed

The only two admins each revoked their own token, at two nodes. Both succeeded.

## The cause

Each node counted the other token in its own keyring.

## The fix

Each revocation counts on a successor, and the last admin is lost only if those form a cycle. A node may count on a newer token with no ballot by itself, since age has no cycles. Otherwise it
gives the leaving token a new ballot, exchanges the records of admins with every node until no answer brings news, and counts only on a token with a lower ballot.

Suppose that there were a cycle, and take its revocation with the highest ballot. Whoever counted on that token decided before hearing of the ballot, so the exchange brought that revocation back. The next
exchange told it to every node, and brought back the one before it, and so on around the cycle. So the node knew that its own successor was revoked, and did not count on it.

A token that expires within an hour is no successor to one that would have lasted longer.

## The cost

While any node is down, the newest admin token can be revoked only after another has been created. That needs no other node. The keyring gains the optional `ballot`.

## Other options, and what is left

These were thought through and not built:

- **The consent of the nodes that answer** fails on two sides of a cut.
- **A lock in the directory** would keep a leaked token valid for as long as the directory is down.
- **Holds that expire** fail if the cut comes just after the consent.
- **Counting on an older token** suits more cases, but leaves no way to replace the first token while a node is down.
