# The listeners' limits add up to more than a node's memory

- Bug: review-1064
- Status: open
- What happened: Ten kinds of flood at once, from one reader's token and from strangers, took a node with `--memory 512MiB` to 548 MiB.
- Test: `TestTheLimitsThatACallerCanFillFitInMemoryTogether` in `internal/server/node`
- Found by a random generator: no

## How it showed

After [1061](1061-a-stranger-holds-answers-open.md) and [1062](1062-listeners-count-what-they-hold.md), 6,000 connections left replies unread in every protocol, sent parts of frames, and flooded HTTP/2.
The node's cache was empty. Three times as many took a node with the default 2,048 MiB to 1,642 MiB.

## The cause

Each limit is sized so that a node which has reached it stays well within `--memory`. Nothing bounds their sum, and those of gRPC, JSON and Redis have floors that do not shrink with `--memory`.
A connection is also counted as 64 KiB, though it may hold a small frame or Redis's allowance beside that.

## The fix

None has worked yet. An independent review halved the limits on connections, strangers, answers, frames and Redis. The same flood then took a node with an empty cache to 405 MiB,
where it had reached 534 MiB. That was not kept: it halves the connections that a node takes, and the limits still add up to more than a full cache leaves.

The review also considered closing connections whenever the heap is over its limit. Streams, backlogs and a lagging store can fill the heap too, and innocent clients would then be disconnected.
One budget that all the listeners charge by caller has neither fault, and is the likely fix. It has not been tried.

## The tests

The test above is marked as expected to fail. It adds up the limits, and does not run a flood.

## The cost

Nothing was changed.
