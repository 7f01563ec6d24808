# A busy stream lags by seconds on a long link, and a drain waits for it

- Bug: review-2061
- Status: fixed
- What happened: With a round trip of 0.8 s and a few hundred KB/s of writes, a stream stayed 3 to 10 s behind on a wide link. The drain of the old standby's cell did not end, and the drill failed with `no_progress`.
- Test: `TestStoryABusyStandbyIsReplacedAcrossALongLink` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

`cellstone drill cell-drain --only slower-standby --seed 3477189322` failed on four cores and on eight. A build of 9fe74d7 passed on four, after a wait of 59 s. It has neither the window nor the wait that are named below.

## The cause

It is not a lack of cores. A trace showed answers after 0.80 to 0.83 s, of which the two cells took under 0.1 s.
The window of [1040](1040-a-saturated-link.md) holds what has arrived in the last 0.75 s, so it cannot keep growing where a round trip is longer. The stream also takes the link for a saturated one, and holds back most of its ranges
for the one that is furthest behind. A backfill was still under way after a minute.

A standby is [kept until its successor is as current](740-a-standby-is-kept-until-its-replacement-is-current.md), so the drain waits, and says which cell it waits for. No write is lost.
[2060](2060-a-drain-waits-across-a-long-link.md) mends only the case in which the stream has no backlog. Across a round trip of over a second, no successor can come within a second of a standby that is near.

## An attempt that failed

With `congested` at one second for all streams, which also lengthens the window's period, the drill passed, and its wait took under 20 s. That confirms the cause.
But every stream then keeps a longer queue on a saturated link, where leases must be renewed, and `TestSlowCellsAreNotTakenForANarrowLink` fails. It was not kept.

A stream cannot tell a long link from a full queue by its round trip alone. It would have to ask for nothing now and then, and measure the empty link, as BBR does.

## The fix

That is what a stream now does (`internal/platform/pathdelay`). When its round trips have been between 0.375 and 1.25 s and within 0.1 s of each other for 1.5 s, it keeps to its smallest window for one round trip.
If the round trip gets no shorter, that is the path's delay. The window then looks back further by that delay, and only an answer that takes 0.375 s longer than the delay counts as queued.
A shorter round trip lowers the estimate at once, and the estimate expires when every round trip has been longer for 4 s. Large entries are still announced first, as in 2060.

That was not enough in every seed. Ranges with a few small entries each took an equal share of the window and returned almost nothing, so the window stood still for up to 12 s.
On a long link, a range that is behind now asks only for what its recent entries suggest that it has.

A connection's window (`platform/pacing`) had the same limit. Neither the simulation nor the drill shows that, because their delay is not one that TCP sees. It now uses the same estimate, and looks back 0.375 s more than that.

**A second attempt that failed.** The first version took any steady round trip for the path's delay, without draining the link. One connection alone keeps the queue of a narrow link perfectly steady,
so the queue grew from 0.9 to 1.6 s, and `TestALargeMessageUsesALinkWithoutFillingItsQueue` failed.

## The tests

The story above has lost its mark. `TestStoryABusyStreamKeepsUpAcrossALongLink` has no drain, and is busy in both directions. `TestALongLinkIsUsedAtItsRate` covers a connection.
All three fail without the fix. `TestConnectionsThatShareANarrowLinkKeepItsQueueShort` and the tests of `pathdelay` cover the cases in which the estimate must not be made.

In nine seeds the standby was replaced after 11 to 14 s. The drill with the seed above passed on three cores at `--rate 600 --record-rate 300`, and a trace showed an estimate of 0.81 s and up to 4 MB/s.
At its default load it failed there with `no_progress`, but three cores could not carry that load: the median write took 2.5 s. See the review below.
The two tests behind `tc tbf` of [1040](1040-a-saturated-link.md) pass, with streams at 53% and 71%. No test has a real TCP connection with a long round trip.

## The cost

- A sender on a saturated link whose queue is steady slows down for one round trip, at most once in 10 s.
- A sender that has only a small part of a steady queue takes it for a long path. It can then lengthen the queue by up to 1.25 s, until the estimate expires (derived). In the tests of `pacing`, with up to six connections on 2 Mbit/s, the queue stays under 2 s.
- A long link that is saturated for over 4 s loses its estimate, and is underused until it has been measured again.

A round trip of over 1.25 s is still taken for a queue. A drain would not end there in any case, because of the rule of 740.

## Review

An independent review found two bugs.

- **The drill that first showed this bug still failed**, on six cores. A trace showed that the window now works, and that the backfill was too slow for another reason. That is fixed in [2500](2500-a-backfill-was-too-patient-on-a-long-link.md).
- **A busy long link that suddenly narrows can now cost a home its lease.** That is [2501](2501-a-long-link-that-narrows-can-cost-a-lease.md), which is partly fixed, and less bad than this bug was.

It also let 2 to 24 paced connections share a steady queue, in the model of the tests of `pacing`. At 2 Mbit/s the estimate lengthened the queue by under 0.1 s, and at 20 Mbit/s by under 0.2 s.
It did not put more than two streams on one link in the simulation, and used no real TCP connection with a long round trip.
