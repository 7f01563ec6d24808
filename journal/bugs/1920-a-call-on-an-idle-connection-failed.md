# A gRPC call failed if it was sent on a connection that the node had closed as idle

- Bug: review-1920
- Status: fixed
- What happened: A call that reached an idle HTTP/2 connection over 5 s after its `GOAWAY` failed with an unknown outcome, though the node never saw it. Clients used to send such a call again by themselves.
- Test: `TestAnIdleHTTP2CallerIsToldWhichOfItsCallsWasTheLastToBeServed` and `TestTheLastStreamIsKnownHoweverTheFramesAreCut` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1760](1760-closed-http2-connections-keep-their-memory.md) built nodes with an idle timeout of 3 s, and put a proxy that stalls for 9.5 s between them and Python's gRPC client.
Each of 40 channels sent an `Add` near the end of the stall. Before the fix of 1760 all 40 succeeded. After it, all 40 got `UNAVAILABLE`, with and without TLS. None was applied.

## The cause

Go's own `GOAWAY` names the last stream that the server has seen, so a client may safely send a later one again. The node's named the highest possible stream, which says that any call may have been served.
It then closed the connection without saying more.

## The fix

The node follows the headers of the frames that it gives the server, in `goaway.go`. Before it closes an idle connection, it stops giving the server any more, and sends a second `GOAWAY` that names the last stream.
All 40 calls now succeed, and each is applied once.

To name stream 0 would have needed no such record. But a client that had yet to deal with its last reply could then have sent that call again.

## The tests

The first test above fails without the second frame. The other cuts a client's frames at every size, and checks that nothing passes once the last stream has been named.
`TestAnIdleHTTP2CallerThatDoesNotLeaveIsClosed` now expects both frames.

## The cost

Each read from an HTTP/2 connection takes a lock. An idle caller that does not read keeps its connection for one more second.

## Review

An independent review read `hangUp` and `streamGate` against Go's server, and found no fault. A call whose headers pass the gate just before it is sealed is named in the second `GOAWAY`, so its outcome is unknown to the client, and it is not sent again.
The tests fail if that frame names any stream, or if reads bypass the gate. `TestAnIdleHTTP2CallerThatDoesNotLeaveIsClosed` asks for more than it did, at the same instant. No real client was run again.
