# A stalled range cost clients their connections when most seats were taken

- Bug: review-1490
- Status: fixed
- What happened: With 748 clients on nodes that take 768, a pause of two nodes for 1.5 s made the third close connections, and 35 JSON writes lost their answers.
- Test: `TestQuestionsFromClientsInNearlyEverySeatCloseNoConnection` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1485](1485-strangers-use-the-ledger-against-tokens.md) asked whether a node that is nearly full of clients refuses an ordinary load. It ran three processes with 256 MiB, and 748 clients
with one token that each wrote four times a second: first only Go clients, and then up to 300 each of JSON and Redis clients among them. Nothing was refused or closed in calm, or while one node was paused.
An idle Go client holds no question, so idle clients take at most twelve sixteenths of the ledger, and do not make a node crowded. A Go client's commands, and a Redis connection's first 64 KiB, are not refused for crowding anyway.

When two nodes were paused together, a node logged that it was closing the connections of the callers that hold the most memory.

## The cause

When a range stalls, each of its Go clients asks who leads it, and the node holds those questions. They may take four sixteenths of the ledger, which is all that the connections leave. The next request then passed the limit.

## The fix

A crowded node answers a client's question at once, as it already did at the limit on questions. So they stop at thirteen sixteenths.

## The tests

Without the fix, the test above loses 47 of its 750 connections. With the fix, the ledger closed no connection in four runs of the first case.

## The cost

At a crowded node, some clients poll for a new leader, which takes more of its processor during a stall. With Go clients alone, the three nodes and all the clients shared two cores,
and some of about 16,000 writes timed out after the pause of two nodes: 259 without the fix, and 26 and 122 with it. None did in one run with 1 GiB, where the same clients take a quarter of the seats.

A cost of [1064](1064-the-listeners-limits-add-up.md) remains. With nearly every seat taken, the JSON calls that pile up during a stall make the node crowded, and those beyond the token's reserve are refused as `overloaded`.
With 300 JSON clients, 1,039 tries were refused around the pause of two nodes, and none at other times. To hold more would take the room that keeps connections from being closed.

## Review

An independent review asked whether clients can now ask in a tight loop. They cannot: a timer starts each round of questions, an answer never does, and a client has at most one unanswered question about a range's leader at each node.
`TestAReplicaThatAnswersAtOnceIsAskedLessAndLessOften` in `client` now holds them to that. For each stalled range on which it has a call, a client asks a replica up to 47 times in the first 200 ms (18 if the leader is only silent),
38 times in the next 1.8 s, and then about ten times a second. With hundreds of such clients, that is still a real load in the first moments of an election.
A question that is answered at once still makes the node doubt the leader, as a held one does. The review also saw the test of the fix fail without it.

It then killed the first of three processes under 748 Go clients that each wrote four times a second, all on two cores. No write failed. The slowest took 42 and 101 ms in two runs with 256 MiB,
and 81 and 113 ms in two with 1 GiB, where there is room to hold every question. It did not record whether the smaller nodes became crowded.
