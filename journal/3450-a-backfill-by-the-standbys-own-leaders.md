# A backfill by the standby's own leaders

## The problem

A span's pages all passed through its stream's receiver, one in each round trip, and were stored twice: in a segment, and then in their range.
An independent review measured 8.8 MiB/s at 80 ms, which is 23 days for a full span. A silence of 15 s discarded the copy.

## The options

| Option | Verdict |
| --- | --- |
| More pages in flight through the receiver | Not built. One node would carry 5 GB/s, and write it twice. |
| A snapshot of each range, and then the backlog | Not built. A range can be 64 GiB, so the home would keep a snapshot and an hour of backlog, and an election would lose the snapshot. |
| **The leader of each standby range fetches its own pages, while the stream runs** | Built. |

The cursor is in the range's own log, with the page. In the receiver's head it would need a new mark to notice a range that went back.
Such a range now simply has an older cursor. A numbered shipment seals the backfill, and from then on the receipts notice it.

## Pages and the stream must agree

Pages used to be ordered among the entries. We considered three ways to do without that.

1. **Refuse a page if the stream has passed it.** Under load the stream nearly always has.
2. **Send only rows that are older than the stream.** This is not enough. If the home overwrites a row and then goes back to before that write, the row is in no page and in no entry, and no mark shows it.
3. **Write a page only once the stream has passed it, without the keys that the stream has changed meanwhile.** We chose this, and use 2 only to save bytes.

The planted bugs `early-page` and `stale-page` each remove a half of 3. `TestBackfillSeeds` caught them at seeds 39 and 7.

## Waiting for a paused copy

The directory cannot tell a pause from a loss. It waits for as long as the work would take to repeat, as in the ski-rental problem, and for ever if no other cell could take the copy.
It still gives up after 15 s if the span has a working standby, as in a drain, because `--wait-remote` writes wait for the incoming copy too. To lift that, a home must know that a follower is still incomplete.

## Figures

These are single runs of `BenchmarkBackfill` at 80 ms, on one machine, with files in memory and values of 4 KiB on average that do not compress.

| Code | Nodes a cell | Span, MiB | MiB/s |
| --- | --- | --- | --- |
| Before | 6 | 200 | 7.5 |
| After, with `--backfill-rate=20MiB` | 3 | 500 | 16.8 |

Two larger runs shared the machine with other cases, and passed their time limit of 85 s, which included loading the span and reading it back.

On disks of 2 MiB/s under a lost cell's flood, `TestNeighborsKeepTheirTrafficWhileTheySeedNewStandbys` had its standbys within 30 s, and the neighbors kept 100.0% (one run).
The marked test of review-1500, with stores larger than memory, needs over 8 GB of disk and was not run to its end. That bug stays listed.

## Wrong guesses

- The first real run stayed at 64 KiB/s, though the simulation was fine. The internal client ran each callback on a goroutine of its own, so pages that arrived together were reordered, and each reordering restarted the reader. Pulls were open to the same.
- The simulation reported an understated lag. Its checker counted a page only when it was answered, and a page whose leader dies after committing it is never sent again. The checker now also reads the range's rows at the seal.

## Tests that were replaced

They were tied to pages inside pulls.

| Old | New |
| --- | --- |
| `TestABackfillSpeedsUpUntilClientsFeelItAndNeverStops`, `TestBackfillsIntoACellWhoseClientsSufferTakeTurnsWithOnePage`, `TestASlowStandbyIsSentNoLargerPagesUnlessTheyAreRarer`, the pages of `TestSlowCellsAreNotTakenForANarrowLink` | `TestANodesBackfillsSpeedUpUntilClientsFeelItAndNeverStop`, `TestBackfillsDoNotQueueAtASlowDisk` |
| `TestABackfillFromAnOverloadedHomeReachesFourTimesItsSpansPace`, `TestABackfillAcrossALongLinkOvertakesItsSpansWritesAsSoonAsOnAShortOne`, `TestABackfillDoesNotOutgrowAStandbyWithSlowDisks` | `TestABackfillsLeastPaceRisesToFourTimesItsSpansUnlessTheStandbyIsBurdened` |
| `TestABackfillIsReadyOnlyPastItsLastReading` | `TestABackfillIsReadyOnlyWithTheSegmentThatSealsIt` |
| `TestAWaitingPageLeavesRoomForTheEntriesBeforeIt` | None: a receiver holds no pages. |
