# A schedule of expiries

- Repeat: `go test -tags e2e ./internal/lab/workload/callers -run - -bench Expiry -benchtime 1x -expiry-time 15s`

## The problem

[6513](6513-a-sweep-that-keeps-up.md) made the walk over the expiry index faster, but no real fleet had run it. Beside a million keys that last for a day, 50,000 expiries a second reached the feed 26 to 40 s late at worst, and 8 to 16 s at the median. The target is 2 s.
A walk finds a key only when it comes to that key's position, and the pause between walks is 10 s.

This path has [deleted live keys](bugs/500-a-sweep-that-deleted-live-keys.md) before. So we wanted a design in which a mistake can only delay an expiry.

## The options

| Option | Verdict |
| --- | --- |
| Order the stored index by time | Not built. It changes the format. Each write would carry its key's old expiry, and a range's entries would no longer be together for a split or a snapshot. It is the only option in which a new leader need not walk. |
| Walk with no pause | Not built. A million entries take about 2 s of a quarter of the loop, so it would spend that quarter for ever, and still be late in a larger range. |
| Keep every key with a ttl in a heap | Not built. Its memory follows the data, and not the rate. |
| **The leader lists the keys of the next 30 s in memory, and the walk goes on as before** | Chosen. |

A write with a short ttl adds its key to the list. Each walk adds those that have come within reach. Keys are grouped by the quarter of a second in which they expire.
When a group is due, the sweep reads each key's row, and deletes it only if the row itself has expired. So nothing ever removes or corrects a hint.

- The walk still begins whenever any row may have expired. It alone sets `NextExpiry`, on which the rules for doubtful clocks depend.
- A node's leaders share a thirty-second of `--memory`. At that limit a range drops its latest groups, whose keys then wait for a walk.
- A restart, a snapshot or a failover starts with no list, and needs no code. A standby keeps none.
- A write with no ttl does nothing new.
- On full disks the list is not used, since it makes up to four entries a second where a walk makes one in ten.

## What each change gains

Three nodes had 16 cores, and the load 16 more. Keys with a ttl of 2.5 to 7.5 s were written for 15 s. Old and new took turns, and every expiry was checked against its write. The figures are seconds late at a consumer in Go.

| Code | Median | p99 | Worst | Nodes' µs for a key's write and expiry |
| --- | --- | --- | --- | --- |
| Before, in the first series | 7.7; 15.6; 9.6 | 23.8; 37.8; 23.8 | 26.2; 39.6; 25.7 | 130; 182; 143 |
| The schedule | 0.29; 0.94; 0.39 | 1.6; 9.0; 12.1 | 2.0; 11.8; 14.5 | 110; 111; 87 |
| Before, in the second series, on a quiet host | 11.6; 8.9; 8.4 | 33.6; 23.5; 25.9 | 37.6; 27.2; 28.1 | 122; 110; 115 |
| The walk keeps a quarter of each page, a hurried page reads 512 rows, and the list outlasts a split | 0.24; 0.28; 0.25 | 4.0; 1.7; 1.3 | 4.6; 1.9; 2.2 | 79; 88; 82 |

The three changes of the fourth row were not measured apart. A later one, by which the walk keeps its quarter only while some due keys may have no hint, is **not measured**.

## What went wrong

- We first let the schedule fill every page. We infer that after a change of leader it starved the walk, which alone can find the keys that the last leader had listed. Those runs kept no logs.
- **The old code could leave expiries out of the feed.** A change of a range's role or retention closes the feed's logs, and only the next tick opened them. A hurried page in between deleted keys unrecorded. We found it by reading, and `TestAnExpiryIsInTheFeedThoughItsSettingsHaveJustChanged` got 256 of 300. Every page now opens the logs.
- A story makes the tombstones of format 6 by writing rows that have expired, and the schedule swept them before it had copied the disks. Tombstones are now left to the walk.
- `TestStoryWorkersThatShareARangeFindNoLossInASoundHome` no longer set its scene on its one seed. It moved a worker's range, which has not made a receiver take the span back since [6522](6522-a-failed-worker-is-replaced-alone.md), and passed only if the link happened to seem narrow. On the old code it failed on one seed of twelve.
  It now moves the receiver, and runs eight seeds. With [its bug](3880-an-unaudited-promotion-lost-receipts-and-a-false-loss.md) put back in the old code, the old story caught it on none of eight seeds, and the new on one. That is still weak.

The planted bug `swept-live-key` now also trusts hints, so most seeds catch it. Before it did, 34 of 500 caught its mistake in the index.

## What remains

- A new leader must walk before it knows the keys that its predecessor had listed. The two runs of the fourth row that missed 2 s had a hand-over as their keys began to be written.
- While clients are kept waiting, a range sweeps only 256 keys in each tick.
- The list's memory goes to whichever range asks first.
