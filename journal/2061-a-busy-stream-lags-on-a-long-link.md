# A busy stream lags by seconds on a long link, and a drain waits for it

- Bug: review-2061
- Status: open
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
