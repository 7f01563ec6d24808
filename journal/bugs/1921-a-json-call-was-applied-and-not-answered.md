# A JSON call that arrived as its idle connection was closed was applied and not answered

- Bug: review-1921
- Status: fixed
- What happened: The node could close an idle HTTP/1 connection just after reading a request from it, and then apply that request. Clients such as curl send a request again when a reused connection closes without a reply.
- Test: `TestAnHTTP1RequestThatIsReadAsItsConnectionIsDismissedIsAnswered` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1760](1760-closed-http2-connections-keep-their-memory.md) built nodes with an idle timeout of 3 s. Each of 200 Go clients sent an `Add` within 2 ms of that timeout.
The connections of 26 were closed without a reply, and 5 of those calls had been applied.

## The cause

The fix of 1760 closed the connection from a timer if it was still idle. But the server counts a connection as active only after it has read a request's headers, and runs the handler even if the connection has been closed since.

## The fix

The timer gives the connection a read deadline that has passed, as Go's own idle timeout does. The server then either reads no request and closes the connection, or answers the one that it has read.
In the same experiment, 34 connections were closed without a reply, and none of those calls had been applied.

## The tests

The test above fails if the timer closes the connection. A timer that wrongly fires during a request would now only cancel it, so `TestAConnectionIsClosedOnceItHasBeenIdleButNotDuringARequest` checks for that too.

## The cost

None is known.

## Review

An independent review read the fix against Go's server. If the timer's deadline is overwritten because a request has begun, the timeout for headers takes its place. If it comes just after the request was read, it can cancel that request, but does not close the connection under its reply.
The new test fails if the timer closes the connection, and the changed one only gained a check.
