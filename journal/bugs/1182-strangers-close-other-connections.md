# A caller with no token has other callers' connections closed

- Bug: review-1182
- Status: fixed
- What happened: While strangers held 2,400 unfinished requests, every JSON get of a 200 KB value lost its connection.
- Test: `TestAFloodOverManyConnectionsClosesOnlyItsOwn` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1061](1061-a-stranger-holds-answers-open.md) sent 15 KB of headers on each of 2,400 connections to a real node, and then read the value with a good token.

## The cause

At its limit, the node closed the connection that held the most. A flood that is spread over many connections holds less on each than one large reply does.
One token could do the same to the others.

## The fix

The node picks the caller that holds the most, and all strangers count as one. Of that caller's connections that hold half their mean or more, it closes the one that has held
memory longest. Among strangers that spares a peer's handshake, which is small, and a client's first request, which is new.

A first attempt asked for the whole mean. One large newcomer then lifted the mean above every connection of the flood, and was closed itself.

## The tests

The test above fails without the fix. In the first case, the gets are now answered.

## The cost

Each charge takes a few more steps under the same lock. Speed was not measured.

## Review

An independent review ran 100,000 random steps of visitors that come, send, sit, hold replies and leave. The accounts always agreed and kept their limit, and nothing leaked.
