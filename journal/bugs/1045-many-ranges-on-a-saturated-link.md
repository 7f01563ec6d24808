# On a saturated link, a stream with many ranges or with splits advances slowly

- Bug: review-1045
- Status: partly fixed
- What happened: In the simulation, through 2 Mbit/s, the stated lag of a stream with many ranges grew almost as fast as time passed.
- Test: `TestStoryAStreamOfManyRangesAdvancesOnASaturatedLink` in `internal/lab/sim`
- Found by a random generator: no

This is what remains of [cells-2](1040-a-saturated-link.md). With writes at twice the link's rate for 20 s, the two streams advanced at
these shares of what the link allows, by their stated lag, in one seed each.

| Ranges of a stream | |
| --- | --- |
| About 30 | 58% and 41% |
| About four times as many | 40% and 9% |
| A few, which split at 512 KiB | 5% for the first |

In cells of 60 nodes with that split size, the streams advanced by under 1 s in 30 s, and the home refused nothing for lack of a lease.

**Causes.** Both halves of a split keep a copy of the backlog, and each sends its entries whole, so every split puts the backlog on the link
once more. A trace showed that. The other cause is derived: every range needs pulls of its own, of about 800 bytes each, and its rare probes
also make the stated lag several seconds higher than the true one.

**Tried.** Giving only probes to the ranges that are not known to have an entry changed nothing, and was dropped.

**Fixed: splits.** A range now leaves out of an entry the rows and dedup records beyond its bounds (`TestAfterASplitARangeSendsOnlyItsOwnRows`
in `internal/storage/eval`). In two seeds, the streams whose ranges split then advanced at 62%, 36%, 29% and 50%. They had over 30 ranges by the
end. The cost is that a home parses every entry that it sends, which was not measured. With 120 ranges, the figures are still 39% and 9%.

**What a trace of those 120 ranges showed.** The link delivered about 170 KB/s of entries in each direction, and the watermarks advanced at
about half of what the link allows, or more. The stated lag stood 1 to 5 s above the watermark's age, because probes are rare. So much of the
shortfall is a lag that is overstated, which is the safe direction.

**Tried next.** Smaller pulls for every range but the one that is furthest behind, in two variants, changed the figures by no more than a seed does.

**Fixed: fetching too far ahead.** Counting the bytes showed that up to 1.4 MB, or nearly 3 s of writes, waited for the watermark in ranges that were
seldom written to. While a stream has a backlog behind a narrow link, it now has a horizon (`stream/window.go`), which is as far beyond its oldest range as
that range came in the last 2.25 s. A range asks only for the bytes that it probably has up to there. Such a stream also has 16 KiB more of window, which makes two
streams share more evenly, and the ranges that are written to get more of the probes.

| Ranges of a stream | Seeds | Before | After | Waiting in memory afterwards |
| --- | --- | --- | --- | --- |
| 2 or 3 | 4 before, 10 after | 49% to 86% | 62% to 86% | Under 0.2 MB |
| 120 | 1 | 31%, and less than nothing | 38% and 30% | 0.2 MB, from 0.4 and 1.1 MB |
| 40 to 90, which split at 512 KiB | 1 | 54% and 39% | 33% and 23% | 0.3 and 0.9 MB |

The first row is from a version just before the last. Seeds differ widely in the third row, where four gave 6% to 54% before, so it shows no gain.
`TestStoryStreamsShareASaturatedLinkAndThenDrain` had been close to its limit, and now passes in 16 seeds of 16.
The cost is 16 KiB more in the link's queue for each stream with a backlog.

**Tried without gain.** An answer shows only one split, so a range that has become ten takes ten round trips to find. Looking all the ranges up after a split gave the same figures, and was dropped.

**What remains.** With 120 ranges, the empty pulls that are on their way when the link narrows take about 3 s of it, and probes then take an eighth or more.
The watermark advances at about half of what the link allows, and the stated lag is 1 to 2 s more than its age.

**Review.** An independent review read how a half of a split range leaves the other half's rows out of an entry, and found no way for a
standby to miss a row. A receiver divides its feed before it takes any entry from an answer, and the new feed starts where the old one stood.

A later review found that the horizon kept a stream from catching up where a round trip takes 2 s or more ([1446](1446-the-horizon-held-back-a-stream-with-long-round-trips.md)).

## The cost of empty pulls is fixed

- A pull and its answer are now mostly binary (`eval/pullencoding.go`), and take 150 bytes where they took 700. That changes the wire format.
- A range that is written to is probed even while other pulls are on their way to it. That took about half a second off the overstated lag.
- The smaller pulls showed a relative. A receiver's first pulls counted for next to nothing in its window, and each could fetch 32 KiB or more. After a receiver had moved, a round trip reached 4.5 s.
  The first pulls now share the window (`TestTheFirstPullsOfManyRangesTogetherFitInTheWindow`).

These figures are from cells with quick disks, in which no node turns sick. They give both streams of each seed, as shares of what the link allows.

| Ranges of a stream | Seeds | Before | After |
| --- | --- | --- | --- |
| 45 | 6 | 45% to 65%, and three of twelve under half | 58% to 70% |
| 120 | 2 | 49% to 59% | 53% to 69% |

`TestStoryTheEmptyPullsOfManyRangesLeaveRoomOnASaturatedLink` tells the first row in one seed, and fails without the change. Not every seed does, so `TestAPullThatFindsNothingIsSmall` guards the size too.

**Cost.** A range with a backlog that is larger than its share of the first window is fetched one round trip later, when a receiver starts or the range splits. A range can have up to eight probes on their way besides its pulls.

## Why the marked test still fails

Traces of its two scenes showed causes that no window can mend, which is why the earlier attempts changed so little.

1. **The receiver moves.** With 160 ranges for each node, the simulated node that has a write buffer of 512 bytes turns sick, and hands over its leaderships. A receiver that moves loses what it had fetched, and about 2 s of the link.
   It also loses its samples, so the stated lag grows as fast as time passes until the watermark reaches the moment of the move. In one trace, the stated lag was 21 s and the watermark 15.5 s old. That is the safe direction.
2. **The ranges never stop splitting.** A range's size includes its outbox, and both halves of a split get a copy of it. So the scene's 128 KB of rows became over 300 ranges in 20 s. Each new range holds the watermark for a round trip.
   A real node would report most such ranges as lopsided, and they would not split, but the simulation leaves that out (derived from the code). These streams advanced at 26% to 54% in the trials below.

**Tried without enough gain.** A horizon that is widened until the entries before it fill four windows only made more wait in memory. Leaving out the entries that have nothing of a range's own after a split
saved up to 40% of the bytes late in the second scene, but the scene still failed, so a change to what a home sends was not worth its risk.

**Left to try.** The head could store a few samples for the next receiver, which changes how a failover's loss is stated. A range's size could leave out its outbox. One pull could cover all the ranges that a node leads.

## Review of the smaller pulls

An independent review found no fault in the new encoding or in the overlapping probes.

- The test of the encoding fills every field by reflection, and passes with the fields that have been added since. The new `FuzzPullEncoding` ran 220,000 inputs without a failure.
- `TestStoryAStreamWithLittleMemoryCatchesUpThoughItsAnswersAreReordered` is new. It loses and delays pulls and answers on a narrow link, with 32 KiB of memory for streams, and passed in seeds 1 to 6.
- The five filters in stories that were converted to `pullIn` select the same commands as before. No other request had a field named `Follower`. No filter on a pull's old JSON remains,
  except six that look for `"Page":`. That field is among the rare ones, which are still JSON, so those still match. This part was read, and not run.
