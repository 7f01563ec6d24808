# A caller with no token holds refusals open

- Bug: suspects-7
- Status: fixed
- What happened: With 2 MiB of HTTP/2 requests and no token, a caller took a node with `--memory 256MiB` to 1.5 GiB.
- Test: `TestRepliesThatNobodyReadsAreBoundedWithOrWithoutAToken` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review opened 400 connections with a flow-control window of zero, and sent 250 requests on each.

## The cause

Only the number of connections without a token was bounded. Each could hold 250 refusals, each with a goroutine, and no write had a deadline.

## The fix

A refusal cannot itself be refused, so the node must be able to take its memory back. Every HTTP reply to a caller that is no node is now charged to its
connection until it has been sent, and has 30 s for each 256 KiB. At a limit for the whole node, the connection that holds the most is closed.

The same account closes these relatives, which were found by reading:

- Probes need no token, and a connection that has a seat can still ask for refusals.
- What a stranger sends may be kept, as a TLS handshake or an HTTP/2 body. It is charged eight times over until the stranger shows a token or is answered.
- HTTP/2 queues up to 10,000 answers to control frames for each connection. The node now stops reading a connection while its write is stuck.
- The number of connections followed only the limit on open files. It now follows `--memory` too.

A faster flood, without TLS, showed thousands of handlers that had started and were not yet charged. So no HTTP connection is read while there are more handlers than all the accounts
can hold, and an evicted connection is closed outside the lock that they need.

A trial patch counted the refusals of strangers, and closed whichever connection came next. That would close the connections of innocent callers.

## The tests

The test above fails without the fix. `TestTheStrangerWhoHasSentMostIsClosedAtTheLimit`, `TestEachPartOfAReplyHasADeadline`, `TestHTTPIsNotReadWhileAFloodOfRequestsIsBeingCharged` and
`TestAnHTTPCallerThatDoesNotReadIsNotReadEither` check the parts. The first case now takes the node from 51 to 160 MiB.

## The cost

`--max-connections` is 8,192 by default, where it was half the limit on open files. A reply over HTTP/2 is flushed before its handler ends, so it takes one more frame
and has no `Content-Length`. Each request takes a shared lock a few more times. A stream of gRPC reflection ends after 30 s. Speed was not measured.

## Review

An independent review found that strangers could have other callers' connections closed, and fixed that in [1182](1182-strangers-close-other-connections.md).
It read the pacing of reads for stalls and found none. Under TLS it sent about 19,700 connections of mutated input in every protocol, with no token, with each role and with a
task's token. No node stopped or logged a panic.

A second review took the limit out, and all three cases of the test failed. The test counts goroutines without TLS, where the script that it replaces measured memory with TLS.
