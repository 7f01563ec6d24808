# The listeners' limits add up to more than a node's memory

- Bug: review-1064
- Status: fixed
- What happened: Ten kinds of flood at once, from one reader's token and from strangers, took a node with `--memory 512MiB` to 548 MiB.
- Test: `TestFloodsOnEveryListenerAtOnceFitInMemoryAndLeaveRoomForOthers` in `internal/server/node`
- Found by a random generator: no

## How it showed

After [1061](1061-a-stranger-holds-answers-open.md) and [1062](1062-listeners-count-what-they-hold.md), 6,000 connections left replies unread in every protocol, sent parts of frames, and flooded HTTP/2.
The node's cache was empty. Three times as many took a node with the default 2,048 MiB to 1,642 MiB.

## The cause

Each limit is sized so that a node which has reached it stays well within `--memory`. Nothing bounds their sum, and those of gRPC, JSON and Redis have floors that do not shrink with `--memory`.
A connection is also counted as 64 KiB, though it may hold a small frame or Redis's allowance beside that.

## The fix

A first attempt failed. An independent review halved the limits on connections, strangers, answers, frames and Redis. The same flood then took a node with an empty cache to 405 MiB,
where it had reached 534 MiB. That was not kept: it halves the connections that a node takes, and the limits still add up to more than a full cache leaves.

The review also considered closing connections whenever the heap is over its limit. Streams, backlogs and a lagging store can fill the heap too, and innocent clients would then be disconnected.
Shares that add up would not do either: the floors that hold one largest request in each listener are more than a small node has.

So each listener keeps its limit, and also charges what it holds to the connection's `fairshare.Meter`. That includes the connection itself, small frames and Redis's allowance.
The node's ledger adds those up by caller, and keeps the sum within a quarter of `--memory`. Near that limit it refuses the callers that hold much. At the limit it closes connections,
first of strangers and then of the token that holds the most. A closed connection counts until its work has ended, and new ones are accepted slowly while such remains are large.
[limits.md](../../docs/reference/limits.md#memory) has the numbers, and says what is outside the sum.

The ledger's first limit was a third. That held against a reader, but a token that also flooded the node with large writes took it to 565 MiB of 512: the copies that wait for the event loop beside their frames
were not charged, and the queues behind the listeners were full too. Those copies are now charged, and the limit is a quarter. A node with 128 MiB still reached 187 MiB, so the least `--memory` is now 256 MiB.

## The tests

The test above sends nine kinds of flood at once to a node with 256 MiB. They held 246 MiB without the ledger, and under 100 MiB with it. Another token keeps its connection and is served.
`ledger_test.go` checks who is refused and who is closed.

The same floods, three times over, were sent to a real process after its cache had been filled. The program of the first case was not kept, so they stand in for it. They use no TLS.

With 512 MiB, it peaked at 583 MiB without the ledger. With the ledger, and with six rounds that add floods of large writes, it peaked at 430 and 460 MiB in two runs. It peaked at 251 MiB of 256, and at 1,793 MiB of 2,048.
`TestAFrameAndItsCopiesAreChargedWhileTheyWaitForTheNode` in `internal/server/clientconn` checks the charge for copies.

`TestTheLimitsThatACallerCanFillFitInMemoryTogether` added up the listeners' limits, which no longer says what they can hold together. It now adds the ledger's limit to those of the queues behind
the listeners, for the same sizes and against the same bound. The tests that use the least memory now have 256 MiB, with which the limits that they fill are the same.

## The cost

A node takes three connections for each MiB of `--memory`, which is 6,144 by default, where it took 8,192. A larger `--max-connections`, or a `--memory` under 256 MiB, is now an error at start.
A token that has all those connections open holds three quarters of the ledger, and is refused sooner than before.
Each charge takes one more uncontended lock, and one more shared counter. Speed was not measured.

## Review

An independent review found two bugs in the ledger: [1485](1485-strangers-use-the-ledger-against-tokens.md) and [1486](1486-large-writes-fill-the-ledger.md). The peaks above were measured before those were fixed; [1491](1491-floods-with-writes-pass-the-least-memory.md) has later ones, which are higher with 256 MiB.
It read every charge against its release, and found no leak. A session that is closed drops only requests that it has not answered, so its client sees an unknown outcome.
No test, script or example gives a node under 256 MiB.
Three rounds of about 2,200 connections flooded a node with 256 MiB under TLS, from strangers and three tokens, and a quarter of them stopped partway. A fourth token kept its connection and was served.
After each round the ledger held the same seven idle connections. The process also held the clients, so the peak under TLS was not measured.

The review accepted the two changed tests. `TestTheLimitsThatACallerCanFillFitInMemoryTogether` cannot show that the listeners obey the ledger, but the test of floods does.
With 256 MiB, the limits on calls and on unread replies are at the same floors as with 128 MiB.
