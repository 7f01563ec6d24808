# Closed HTTP/2 connections kept their memory for up to two minutes

- Bug: review-1760
- Status: fixed
- What happened: A caller with no token could make a node hold 22 to 36 KiB for each HTTP/2 connection that it had opened and closed, for up to two minutes and with no limit on the sum.
- Test: `TestAnHTTP2ConnectionThatIsClosedDuringARequestLeavesNothingBehind` and `TestHTTP2RequestsThatAreResetAtOnceLeaveNothingBehind` in `internal/server/node`
- Found by a random generator: no

## How it showed

Under the floods of [1491](1491-floods-with-writes-pass-the-least-memory.md), the live heap grew from round to round. Eight seconds after the last connection had been closed, a heap profile still had the buffers and streams of over 200 connections.

## The cause

The HTTP/2 server of Go 1.26 leaves two kinds of timer running, and each timer keeps its connection's memory until it fires.

- When a connection ends, the server stops its idle timer, and then closes its streams. Closing the last stream starts that timer again, for two minutes.
- A deadline that a handler sets on a stream which the caller has already reset starts a timer that nothing stops. The node sets one of 30 s on every reply.

The node had given back its charge for the connection by then, so no limit applied.

## The fix

The node keeps both timers itself, in `httptimers.go`, and stops them when the connection or the handler ends. It gives the server no idle timeout, and only deadlines that have already passed, for which the server needs no timer.
An idle HTTP/2 connection is sent `GOAWAY` after two minutes, as before. A call that crosses that frame is served. The connection is closed if it is still idle 5 s later.

To keep the charge for two minutes instead would have let a stranger fill the ledger at almost no cost. To close an idle connection without `GOAWAY` would have left the outcome of a call that was just sent unknown.

## The tests

Each test above opens and closes 1,000 connections. Without the fix they hold 22 and 36 MiB ten seconds later, and with only the idle timer fixed, the second still holds 35 MiB. `httptimers_test.go` checks in simulated time that idle connections are still closed, that busy ones are not,
and that a stream's body and reply still have their deadlines.

## The cost

The empty frame or the trailers that end an HTTP/2 reply are sent after the handler has ended, and no longer have the stream's deadline of 30 s. They need no room in the caller's window, and the connection is closed if it takes no byte for a minute.
Speed was not measured. A request has as many timers as before.

## Review

An independent review used Python's and Go's gRPC clients, Go's HTTP client and curl on connections that were reused before, at and after a shortened idle timeout. Python's ran with and without TLS, and the others with it.
It found two bugs in this fix, [1920](1920-a-call-on-an-idle-connection-failed.md) and [1921](1921-a-json-call-was-applied-and-not-answered.md), and fixed both. No call was applied twice, or applied and reported as refused.

The last frame of a reply lets a caller hold nothing that it could not hold before. It can wait only for the socket, and the stream's deadline never ended such a wait, since the reset that it sends must wait for the socket too.
`TestAnHTTP2CallerThatStopsReadingIsClosed` shows that the connection is closed if the caller stops reading before that frame, when it is idle, or between the two `GOAWAY` frames.
