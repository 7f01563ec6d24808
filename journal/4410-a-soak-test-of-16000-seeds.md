# A soak test of 16,000 seeds

`scripts/soak --only simulations` ran all 22 generators at `133c789d`, for 47 minutes with 18 workers on a busy machine, from seed 43441904424.
**16,429 seeds passed, 20 failed, and four batches of eight never ended.** Each seed below has the prefix 434419.

| Test | Seeds | Cause | Now |
| --- | --- | --- | --- |
| `TestLargeRangeSeeds` | 12123, 19210 | A bug: a copy outlived all its sources. | Fixed |
| `TestTableSeeds` | 04912, 08664, 14502, 15892, 17699 | A new table got a span in a dead cell, and the operator did not follow the manual. | Test corrected |
| `TestSharedTableSeeds` | 09175 | The same. | Test corrected |
| `TestRivalSeeds` | 07114 | The checker kept a history that was given up. | Test corrected |
| `TestMergeSeeds` | The batches from 05871, 09624, 11153, 12265 | The workload searched for ever for a key. | Test corrected |
| `TestMergeSeeds` | 11434, 12682 | The simulation reports a size of zero after a split. | **Still fail** |
| `TestFeedSeeds` | 10468, 11304, 14500, 16445, 17559, 18115, 19783 | `cursor_too_old`, which P28 allows and the test does not. | **Still fail** |
| `TestFeedSeeds` | 15472 | A delete took effect after a consumer's last read. | **Still fails** |
| `TestSharedTableSeeds` | 15987 | The checker took two partial failovers, 18 s apart, for one. | A false alarm, corrected separately |

The seeds of the first five rows pass at `133c789d` with only `d3f574a9` and `b83f83dd` added. Later commits reshuffle some seeds, and have had no soak test.

## A copy outlived its sources

A learner was fetching a large range in pieces when the range dropped it. Every source then answered that it no longer had the pieces. Only a later offer ended such a copy early, and none came.
So the node asked again several times a second for a minute, and kept the staged pieces and one of its two places for incoming snapshots.

It now gives up once every source has said so, and nothing has come for 10 s. It does not give up at once, because a follower says the same until it has applied the entry that freezes the copy.
`TestACopyInPiecesEndsIfNoSourceHasIt` measured 60 s without the fix.

## The corrected tests

- **A table in a dead cell.** In the two traces that we read, the directory laid out a table 1.2 s and 2.2 s after a cell was destroyed, while it still counted as live. Such a span never gets a standby, so the failover is refused with `no_standby`, as docs/applications/tables.md says.
  The operator now adds `--partial` and then forgets the cell, but only if every such span is of a table that came after the cell's end. All the later checks run as before.
  The limit is real, though: a standing order never passes `--partial`, so it waits for an operator, over a span that has no keys. We did not change that.
- **Rival copies.** One voter had installed the adopted copy when the learner restarted. The test took that for the outcome, and read the range's history again. Ten seconds after the restart, the other two elected one of themselves, as they may. The test now waits for a leader first.
- **A narrow range.** The first range of a table had been halved 34 times, and the workload tried tags until one hashed into it. It now sends no probe to a range of under 2^-26 of the table in which it knows no key. No fault or split has changed.

## The alarms that remain

- **Sizes of zero.** `ranges.size` reports nothing for the halves of a split until the checker has read them again. The controller merges them, finds 203 KB where the limit is 128 KiB, and splits again, for ever. Only the simulation turns merges on. Before real fleets do, the planner should tell an unknown size from zero.
- **An ended cursor.** In 10468, 11304, 18115 and 19783, the failover's cut-off was under 0.4 s before the split of the consumer's span, or of its range at that border. docs/applications/feed.md says that this ends the cursor.
  The other three have the same message, and a span's split within about a second of the consumer's last stamp, but their traces do not state the cut-off. A correction should accept the error only after such a failover, which the test cannot yet recognize.
- **A late delete.** The consumer caught up for the last time at 62.92 s. A delete of the key was committed at 63.72 s, and a slower consumer was given it. The rows were read after that.
  A delete of that key had ended as `interrupted` at 54.00 s, and the simulation delays commands by up to 12 s, so we take it to be that one. The test should wait out that delay.

## The two seeds of the last soak test

Both fail again at `fa08224a`, with the messages that [1840](1840-soak-tests-of-earlier-commits.md) explains: a write that was sent at 6.376 s and answered at 16.570 s, and a range that stays in a joint configuration. We did not read their traces again.
Neither alarm came in this run's 476 and 833 seeds of those generators.

## The feed's drill

`cellstone drill cell-drain --only kill-source --feed --shared-table --rate 500 --seed 1658140103` was played once at `133c789d`, on four cores, and passed. It delivered 1,080,750 changes.
That code has the fix of [4310](4310-an-independent-review-of-the-feed-and-of-dropping-tables.md). The failed run had less CPU too, so this does not show which was its cause.

## The pause in a flash sale

`TestAPauseInAFlashSaleSendsNoUnitsIntoTransit` fails at seeds 4, 6, 7 and 10. In none of them is any shard asked to give units back, so what its name says holds.
The shards run dry unevenly: with 2,000 of 18,000 units left, four to eight of the twelve are empty, and one has 450 to 1,000. The test has stopped every standby, so those units may not be recalled, as docs/applications/carts.md says.
Callers pile up at the empty shards, and the rest sells at the pace of the few that remain. In seeds 6 and 7 the sale takes 7.6 s and 6.8 s, where the limit is 6.7 s. In seeds 4 and 10 a waiting cart's deadline passes, while one shard has all that is left.

To recall those units would put them in transit until the standby returned. Better forecasts would help, and we tried none. The test is unchanged, so its bound on time holds for its own seed, and is no general promise.

## The review of the corrections

An independent review read the four corrections, and accepted them. Two are not quite as strict as before: a very narrow range with no known key gets no probe, and the rivals' test allows 65 s more for a leader.
The planted bug `range-watermarks` is still caught now that each failover is held to its own prefix.
