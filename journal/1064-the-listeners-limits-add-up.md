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

None has been tried. Dividing `--memory` among the limits would leave each too small for ordinary use. One budget for all the listeners would not, and is the likely fix.

## The tests

The test above is marked as expected to fail. It adds up the limits, and does not run a flood.

## The cost

Nothing was changed.
