# Remote reads of two spans of one stream can miss an earlier write

- Bug: review-947
- Status: fixed
- What happened: one Go client read a span at watermark 2000, and then another span of the same stream at 1000, after their standby was replaced.
- Test: `TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsReplaced` in `client`
- Found by a random generator: no

## How it showed

An independent review showed it in the client's fake fleet. The two spans had the same home and standby before and after the change, so P5 promises one prefix for both.
It was not played with real processes.

## The cause

`client.Watermarks` kept a watermark for each span, and none for a stream.

## The fix

The client also keeps a watermark for each pair of home and standby, which covers a restored standby. When it learns that a span has a new standby, it raises that span's
watermark once, to the highest that it has seen from the span's home. For a table that it has never used, it cannot know whether the standby is new. So a node's answer
now says whether the standby was backfilled, and the client treats such a standby as new when it first learns of it.

A watermark is on the home's clock, and a standby outlasts a planned move. So the client no longer uses an answer from another epoch than its own record's. It looks the span up and reads again.

One watermark for each home would have been simpler. But a standby behind a dead link would then be held to a faster stream for as long as the link was down, and would answer nothing.

## The tests

The first test was marked as expected to fail, and only its mark was removed. `TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsRestored` and
`TestATableThatIsFirstUsedAfterItsStandbyWasReplacedShowsThePrefixToo` cover the other two cases. `TestAStalledStreamIsNotHeldToAnotherFromTheSameHome` checks ordinary use.
The gateway's fake node answered in epoch 2 and described the span in epoch 1 for ever, which no real node does. It now gives one epoch, and the test's checks are the same.
The drills `cell-drain/slower-standby`, `backlog/dead-link` and `reseed/bounded` gave no wrong answer afterwards. The bug itself was not played with real processes.

## The cost

The one-time mark can be higher than is needed. Suppose that a client has read from one of a home's streams, and then first learns of a backfilled standby in another stream of that home.
Its reads there wait for that stream's lag, once. If that stream is stalled, they are refused until it moves, or until the span is failed over. A new client is not held back.

After a planned move, a client's first remote read takes one more lookup. A span's record on the wire has a new field.

## Review

An independent review removed each part of the fix in turn. No test failed without the check of the epoch, so it added
`TestAReadAfterAPlannedMoveDoesNotHoldBackTheOldHomesStream`. The gateway's fake node is as strict as before. The cost above had spread to every new table, which is
[review-1160](1160-a-new-tables-standby-was-held-to-another-stream.md), and a node now says whether the standby may have replaced another.

By reading, the wait can also be long if one home's streams have clocks that are far apart, as after a failover from a cell whose time was wrong. And a client that
still reads one span at its former standby is reading two streams, between which nothing is promised.
