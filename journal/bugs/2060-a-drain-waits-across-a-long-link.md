# A drain never replaced a standby across a long link

- Bug: review-2060
- Status: fixed
- What happened: With a round trip of 0.8 s between a home and its next standby, and little load, the drain of the old standby's cell ended only by chance.
- Test: `TestStoryAStandbyIsReplacedAcrossALongLink` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review traced a failure of the drill `cell-drain/slower-standby`; see [2061](2061-a-busy-stream-lags-on-a-long-link.md). It then ran the scene six times with the load of CI, `--rate 200 --record-rate 500`, on a busy machine.
Two runs ended the scene's wait within 25 s, and one within 140 s. Two were stopped after 200 s, and the one with seed 4160128339 failed after five minutes. So the scene could also fail CI.

## The cause

A stream takes an answer that needs over 375 ms for a sign of a saturated link, and then has only one pull on its way to each range. Its lag is then two or three round trips, here 1.7 to 2.9 s.
Since [740](740-a-standby-is-kept-until-its-replacement-is-current.md), a standby is kept until its successor is at most a second further behind. Presumably the scene passed when the old standby fell behind for a moment.

## The fix

While a stream has a complete copy that is not yet the standby, it takes its link for slow only if an answer needs over a second. Its window is computed as before, so the bound on the link's queue is the same.
The rule of 740 is unchanged.

## The tests

Without the fix, the story fails at each of the two seeds that were tried. With it, seeds 1 to 4 pass, and so does the drill with seed 4160128339 and three others, each with a wait of under 30 s. At the default load it still fails, which is 2061.

## The cost

While such a copy waits, its stream can spend more of its share of a saturated link on empty pulls. That was not measured on a real queue.

## Review

An independent review found that the bound on the link's queue was not the same. A stream that does not take its link for slow also fetches large entries unannounced, and the window cannot allow for those.

It measured the worst case in the simulation, with both streams of a link forced to act as if a copy were waiting. The scene was that of `TestStoryAHomeKeepsItsLeaseWhileABusyLinkBecomesNarrow`, with values of 100 kB, no shoppers, and seeds 59 to 70.

| | Longest wait in the link's queues | Mean of the seeds' longest waits |
| --- | --- | --- |
| No copy waits | 3.9 s | 2.2 s |
| A copy waits, with the first fix | 5.3 s | 2.8 s |
| A copy waits, now | 3.9 s | 2.2 s |

That story allows 4 s, which is half of a lease. No home refused a request in any run. With values of 8 kB, two seeds showed little difference.

A large entry is now announced first whenever an answer needs over 375 ms, as it was before the fix. Nothing changes for a stream without a waiting copy.
`TestALargeEntryIsAnnouncedOnALateLinkThoughACopyWaitsToReplaceAStandby` fails without that, and this bug's story passes with seeds 1 to 6. The cost is a round trip more for such an entry. The drill was not run again.

One cost of the first fix remains. With 160 ranges for each node, one seed's streams were 21 and 18 s behind after 20 s of overload, against 18 and 17 s with no waiting copy. So on a saturated link, the other spans of such a stream may advance more slowly; see [1045](1045-many-ranges-on-a-saturated-link.md).

## Review of the second change

Another independent review read the change that announces large entries, and found no fault. Without a waiting copy, a late link and a slow one are the same thing, so other streams act as before. An announced entry always gets room if memory allows, so a stream cannot stall on it.
One difference from a slow link remains: a range that is not behind may be asked for twice its last answer, so a large entry that follows another can still come unannounced. The window then expects as much as the last answer.
The review ran the new unit test and this bug's story at one seed, and both pass. It did not run the drill or repeat the measurements.
