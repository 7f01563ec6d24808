# An heir's streams starve the cell that holds its standbys

- Bug: review-1500
- Status: partly fixed
- What happened: While a lost cell's shoppers flooded two heirs with slow disks, one of them kept only 25% to 84% of its own traffic, and the new standbys were not seeded within minutes.
- Test: `TestNeighborsKeepTheirTrafficOnStoresLargerThanMemory` in `internal/lab/drill`, marked as expected to fail; it runs with `CELLSTONE_SOAK`, as does `TestNeighborsKeepTheirTrafficBesideEachOthersStreams`, which shows what is fixed
- Found by a random generator: no

## How it showed

Three cells of three nodes hold 256 MiB, which with the standbys' copies is 170 MiB on each node. Each cell serves its own 1,000 writes a second in full. One is killed and failed over, and its shoppers offer a flood.
Each heir must then seed two spans in the other. All runs had two cores, and their files were in memory, so no read waited for a disk.

| Log, MiB/s | `--memory`, MiB | Flood, writes/s | One heir kept | The other | Notes |
| --- | --- | --- | --- | --- | --- |
| 4 | 128 | 16,000 | 65% to 81% in each 10 s | 99% | The cores were full. In an earlier such run, no span of the table was seeded in 200 s. |
| 2 | 128 | 8,000 | 80%, and then 25% to 34% | 99% | After 70 s, the starved cell had copied out 7 MiB of about 85. |
| 2 | 512 | 8,000 | 61% over 40 s | 100% | So it is not for want of memory. |
| 2 | 128 | 8,000 | 55% over 40 s | 100% | With the attempt below. |

With almost no data, and the same disks of 2 MiB/s, the seeds end within 10 s and both heirs keep 97% or more (`TestNeighborsKeepTheirTrafficWhileTheySeedNewStandbys`).
With one heir, which has no standby to seed, it keeps 99%. Disks as slow as these are not realistic. We do not know whether a cell that is bound by faster disks fails in the same way. In one run of the drill with small stores, cells that were bound by their cores kept 99.8%.

## The cause, as first understood

The trials below bear this out. An heir admits as much of the flood as its own clients can bear, and streams all of it to its standby, with a seed's pages besides.
Nothing tells it to admit less when the standby's cell suffers. That cell writes each byte twice: once in the stream's log, which is never held back, and once in the standby range.
The standby's valve does not go below 1 MiB a second for each range. The starved cell then refuses its own clients, so the seeds that it sends go at their least pace. That leaves the other heir more room for the flood.

## An attempt that failed

We lowered the floor of the standby's valve to 64 KiB a second, and let it close for delay as well as for refusals. The neighbor kept 55%, so the change was dropped.
A likely reason is that a range rests for at most a second after a batch, and a segment can bring it 1 MiB or more, so the lower floor is never reached.

## A second attempt, which was promising and was not kept

An independent review tried three changes, on two cores, with 256 MiB of data, `--memory=256MiB`, disks of 2 MiB/s and a flood of 8,000 writes a second.

- **Small segments.** A standby range's answer says whether the own clients of its nodes suffer. For a second after that, the receiver's `fit` cuts segments at 128 KiB, and not at 4 MiB.
- **Backlog.** An adopted range whose outbox holds over 2 MiB tells its gate that it has heard `Hurt`, which closes the adopted valve.
- **Signal.** The next pull passes that answer on to the home, whose adopted range then does the same.

| Changes | The worse neighbor kept | Of the flood, served | Every span had a standby |
| --- | --- | --- | --- |
| Signal | 48% over 40 s | 11.5% | Not by then |
| Backlog | 39% over 40 s | 13.1% | Not by then |
| Small segments | 99.9% over 40 s, and 87% over 90 s | 2.3% | Not by then |
| Small segments and backlog | 100% over 60 s, and 88% over 130 s | 4.1% | Not by then |
| The same again | 100% over 170 s | 4.2% | After 170 s |

In both runs that began well and then declined, a compiler may have shared the cores, so they settle nothing. The last run had its cores to itself.

The size of a segment is thus the main cause: closing the heir's valve does nothing without it. We did not keep the pair, for three reasons. It passed only one run of two. The heirs served only
about 340 of the lost cell's writes a second, a third of its usual peak. And a backlog also grows behind a dead link, where P15 says that the home goes on serving, so that rule would throttle adopted traffic for nothing.

## What a trace of the segments showed

A segment of several MiB holds the standby's disks for seconds, and its own clients are refused meanwhile. Segments grew that large in three ways.

1. **Pages gathered.** A seed asked for pages at the pace of the link, however slowly they were stored. It also heard that the standby was crowded only once in each segment, so the pages grew to 500 KiB meanwhile.
2. **The least pace fed on itself.** A page had to be four times the entries since the last. A larger page made a slower segment, during which more entries gathered.
3. **The flood itself.** This needs no seed. With almost no data, one heir served 7,300 of the flood's writes a second, its stream fell behind without end, and the other heir kept 30%. The older test stopped watching after 10 s.

## The fix, which is partial

A stream is a burden (`stream/burden.go`) if the standby's cell is crowded and a segment takes over 80 ms.

- Its seeds then take turns, with one page that is not yet in a segment, until that cell has been at ease for 30 s. They also do so behind any segment that is slow.
- While its segments are slow, a seed's least pace is that of its span's writes, and not four times as much.
- If such a segment has 64 KiB of entries, the next pulls ask the home to yield. Its adopted traffic then shrinks, but only until a node serves no more of it than of its own.

Entries are never held back and segments are not cut smaller, so a stream into an overloaded cell lags no more for this. The request to yield expires within 4 s, so a dead link throttles nothing.

## Every run

Each had three cores of a busy machine, and disks of 2 MiB/s. The figure is what the worse neighbor kept from the promotion on. A test stops after 40 s if that is under 90%.

| Version | Data, MiB | Kept |
| --- | --- | --- |
| No change | 512 | 42% over 40 s |
| No change | None | 48% over 50 s |
| One page for each seed | 512 | 86% over 110 s; and 75% over 40 s, with pages that do not grow for slow cells |
| The same | None | 39% over 70 s |
| With the yield and the lower least pace, all by a new signal that the standby's own clients suffer | None | 99.8% over 70 s |
| The same, in three variants | 512 | 89% and 76% over 40 s; 89% over 110 s |
| The last of those | 256 | 79% over 40 s |
| With one page for the whole stream | 256 | 86% over 40 s; 94% over 100 s, when we stopped it. That signal came and went, and pages gathered in its gaps. |
| By crowding and slow segments instead | None | 100% over 50 s |
| The same | 256 | 75% over 40 s, because 22 pages gathered behind the first slow segment |
| **As it is now** | None | 100% over 50 s, and all of it in the older test of 10 s |
| **As it is now** | 256 | 85% over 20 s, 92% over 40 s and 98.8% over 260 s, when the test's time ran out |
| **As it is now**, with no limit on time | 256 | 84% over 20 s, 92% over 40 s and 98.3% over 311 s, when every span had a standby |
| **As it is now** (the marked test) | 512 | 94% over 20 s, 97% over 40 s and 99.5% over 251 s, when the test's time ran out |

`TestNeighborsKeepTheirTrafficBesideEachOthersStreams` is the run of 50 s with no data. CI has the rules' own tests, in `stream/pace_test.go` and in `admission`.

## The cost

- The heirs serve less of a flood on such disks: 17% of it, where they served 45% by starving one of them. That is still more than twice the lost cell's peak.
- Seeds into a crowded cell with slow segments can be slower. With cells that were bound by their cores, the drill saw every span with a standby after 91 s, against 72 s without the change. That is one run each, and the first had a third more load of its own, so it settles little.
- A node that leads adopted ranges and none of its cell's own may yield down to about 1,000 requests a second; see the review.
- A pull has one more optional field. Older nodes skip it, so the protocol's version stays.

## What remains

- **The first seconds.** An adopted range has no follower at first, so its valve opens fully. The new follower then begins with a second or two of the whole flood, in a segment of 2 to 3 MiB, before anything has told the heir to yield.
  That costs the standby's cell up to about 3 s of its traffic, once. Segments could start small when a seed joins, and double while they are quick.
- **Seeds take minutes.** The second attempt above took 170 s for 256 MiB, and this takes 311 s, since it serves four times as much of the flood. The marked test now fails because its five minutes end first.
  It must copy at least 170 MiB into each cell, and each byte is written twice, so it can hardly pass while pages go through the stream's log.

## Review

An independent review found one fault in the fix, and mended most of it.

**A busy standby could throttle ordinary traffic.** The yield did not ask whether there was a flood, and it had no lower limit but the node's own traffic. In the model of `admission`, a node with only adopted
ranges refused 96% of a load that took a quarter of its capacity. One with a little traffic of its own refused 80%. Now a node yields only while it is already refusing adopted traffic, and never to less than about 1,000 requests a second.
`TestABusyStandbyDoesNotThrottleAdoptedTrafficThatFits` and `TestABusyStandbyDoesNotShutTheValveOfANodeWithOnlyAdoptedRanges` fail without that. The fix's own test of yielding used a load that fitted, and now uses a flood.

| A node yields only if it is refusing adopted traffic, and | The worse neighbor kept, in each run of `TestNeighborsKeepTheirTrafficBesideEachOthersStreams` |
| --- | --- |
| Nothing more | 100% |
| Only if it has 250 requests a second of its own. This attempt failed, probably because some nodes lead only adopted ranges. | 69% |
| **Only down to 1,000 requests a second, as it is now** | 100%, 99.9% and 100%, while 15% to 18% of the flood was served |

**This cost remains.** A node cannot tell a flood from ordinary traffic that it has begun to refuse for another reason, as it does while its valve opens after the promotion. If its standby's cell is then crowded and slow,
the node holds that traffic down for as long as segments have 64 KiB of entries. It stops within 4 s of the last pull that asks for it, and the valve then opens in a few seconds.
Drains and failbacks make no adopted ranges, so they cause no yield.

The turns of the seeds were checked only by reading. A turn passes when a page is asked for, whether or not one comes. A waiting page needs only the watermark, which no seed's turn holds back, so there is no deadlock.
A page whose answer is lost holds up the stream's other seeds until its pull ends, which takes at most a minute. A seed that only keeps pace with its span's writes ends within 1.7 times as long as those take to write its first size.
Over a long round trip, a careful stream gets one page for all its seeds in about two round trips. That was not measured, on such a link or on a saturated one.

The marked test's symptom had been widened to `deadline exceeded`, which would also have excused a failover or a load that hung. The test now says that a span still had no standby, reports what the neighbors kept even then, and
the mark names only that. The marked test was not run again. `floodPlan.lingers` is zero in every older plan, so it loosens nothing.

## Review of that mend

A second independent review found no fault in it. Each of its two conditions has a test that fails without it. The changed test keeps its bounds, and still fails if the node never yields. Its old load is one that the node must now serve in full.
The test of a node with only adopted ranges asserts only a floor, so it would pass with the failed attempt in the table above. `TestAFloodYieldsToItsStandbyOnANodeWithOnlyAdoptedRanges` now bounds such a node from both sides, and fails with a rule of that kind. No drill was run.

## A third attempt, which was not kept

**The first seconds, traced.** In one run a neighbor was served 42%, 58% and 73% of its traffic in three seconds running. The new follower had been admitted at the promotion, but the entries of the adopted range began to arrive only 5 s later.
Their first segments had 226, 1,381 and 845 KiB, and took 0.3, 1.6 and 1.0 s. Two things went wrong.

1. The first pulls brought what looks like about 2 s of the flood at once, and nothing cuts a segment below 4 MiB.
2. The standby asked the heir to yield after the first of those segments, and the heir did not. Its valve had by then opened so far that it served its part of the flood in full, and a node yields only while it is refusing adopted traffic.
   That is the rule which the review above added, so that a busy standby cannot throttle ordinary traffic.

**The attempt** cut segments at 128 KiB for the first 15 s of a seed into a burdened cell, and dropped that rule. These are all its runs, with disks of 2 MiB/s, on three cores of a busy machine. The figures are what the worse neighbor kept.

| Version | Data, MiB | Files | Over 10 s, % | Over 20 s, % |
| --- | --- | --- | --- | --- |
| As it is | 192 | On a disk | 100; 99.9 | 100; 100 |
| As it is | 256 | In memory | **87.9** (the run that was traced); 100 | 93.7; 100 |
| As it is | 24 | In memory | 99.2; 99.6; 100; 99.8 | 100; 99.9; 100; 100 |
| The attempt | 256 | In memory | 100 | 99.8 |
| The attempt | 24 | In memory | 99.8; 100; 100; 99.7 | 100; 100; 99.9; 99.9 |

The bug showed in only one run of eight without the attempt, so five good runs with it prove nothing. Its costs are certain: it throttles adopted traffic that fits, which `TestABusyStandbyDoesNotThrottleAdoptedTrafficThatFits` forbids,
and small segments add to the lag of the stream's other spans, and so to what a second failover would lose. We therefore left the product as it is.

Two ideas remain untried. A seed that has read no page yet does not need the entries from before its first page, and could skip them. And a pull could say that the stream is falling behind, which would let a node yield although it refuses nothing.

**The marked test** was run again, on six cores, without the attempt. Both neighbors kept 99.8% or more from the first 20 s on, and 8.5% of the flood was served. It failed because a span still had no standby 210 s after the promotion,
when its five minutes ended. Those include the time that it takes to store its data.
