# An independent test of own ids, streams, splits, sweeps and the standing word

- Date: 2027-01-10. Status: current.
- Repeat: `checker/run /tmp/checks SCENE:SEED`. A seed repeats the faults, but not the timing.

## The problem
The paths of journals 6341 and 6500 to 6522 had no independent test. The checker's load was also too light for them: a spill needs about 2,000 own ids to become a run, and a sweep hurries only beyond 256 keys.
So it has three more loads, in `internal/mass`. Each key there has one owner, which checks every answer as it comes.

## What it found
**No write was lost beyond what a failover stated, no id was applied twice within its window, no key went early or came back, and no node vouched for a bad disk.** There were two outages, and both are fixed:
[deletes that freed nothing](bugs/6740-deletes-that-freed-nothing.md), and [questions that starved the metadata range](bugs/6741-questions-that-starved-the-metadata-range.md).

## What ran
There were 43 runs, of 185 minutes with their starts and their checks, on four cores of a machine whose load was 115 to 370. Three or four ran at once. Most tested 46fc7872, and the last four 66f5562b.

| Path | Runs | Minutes | Scenes and seeds | What was exercised |
| --- | --- | --- | --- | --- |
| Own ids | 8 | 39 | ids-power 2, 7; ids-damage 2, 4; ids-chaos 2; bad sectors; two upgrades from 8defe093 | 24 power cuts; 256 MiB of memory; three restored backups |
| Streams and the feed | 10 | 56 | catch-up 2, 4, 6, 9, 10; backlog; split-backlog; feed-chaos; two with failing workers | 314 failed workers, 428 staged segments, 2,187 excerpts and 9.2 million changes, in the runs that counted each |
| Splits and the sweep | 5 | 29 | splits-power 2, 5; sweep 2, 5; one with wrong clocks | 32 power cuts, about 400 splits, 1.8 million writes, 533,000 keys seen to expire |
| The standing word | 9 | 32 | word-power 2, 4, 7; word-old-disks 2, 4, 7; word-late 2, 4, 6 | 12 power cuts, 43 vouches, and 17 bad disks beside a word |
| Full disks | 9 | 27 | full-deletes; full-slow | |
| Many ranges | 2 | 3 | many-ranges 2, 4 | |

Over all runs, about 6.5 million new own ids were sent, and 5 million repeated. Another 540,000 were used again after a window of 60 s.
Workers need 32 MB/s or 512 ranges, so their two runs had a build that divides a span of two ranges, and stages from 4 KiB. One catch-up staged from there too.

## Every result that was not ok
| Run | Result | Cause |
| --- | --- | --- |
| full-slow 6, many-ranges 4 | `recovers`, `unaided` | The two outages, before their fixes |
| 13 runs | Unsure, for `timeout` or `redis-timeout` | The recorder was starved. They were not all played again. |
| catch-up 10, with 1,500 ranges in each cell | Unsure, for `recovers` | **Both streams fell three minutes behind, and one did not advance,** until another fleet left the cores. The lag was reported. Not traced. |
| catch-up 6 | `timeout` | **Two nodes took 7 and 9 s to start, and held their callers' connections meanwhile.** Both went on within 10 ms, which points to the host. Not traced. |
| catch-up 4 | `feed-gap` | Our disk filled, so the feed was trimmed, and said `cursor_too_old`, as documented. |
| ids-damage 2 | `serves` | The scene sent too few reads for each ledger. All were answered. Its rate was raised. |
| An upgrade with a window of 60 s | `backup-ids` | The restored fleet was held to a window of 12 hours. The ids that it printed were over two minutes old. |
| word-late 2, 4; full-slow 2, 4 | `reports`, `recovers` | First drafts, which did not set their scenes |

Two more runs were stopped. One had the race detector, which reported nothing in 15 minutes, but left the cell too slow to settle. The other, catch-up 8, showed the second outage.
Its consumers also lacked the first changes, seemingly because they opened the feed after the writers had begun. The scene now waits for them, and catch-up 10 had no gap.

## Two tests that had been eased
| Test | Verdict |
| --- | --- |
| `feedRun.finish` | Too lax. If any row changed or expired, every consumer got another try before anything was checked. It now checks after each try, and excuses only the keys that changed. |
| `TestNoGapIsHiddenByASegmentThatIsHalfStored` | It took either outcome for either failure. Now a receiver's successor must apply the segment again, and a failed worker's gap must be found. |

`TestFeedSeeds` then passed 97 of 100 seeds. Seeds 33, 49 and 83 of 46fc7872 end in `cursor_too_old`, each after a span's split and a failover. P28 allows that and the test does not, as in [4410](4410-a-soak-test-of-16000-seeds.md).

## What remains
- The two results in bold.
- No run had a full window of 12 hours, or more than about a million ids. No stream was fast enough to be divided for its rate.
- The three loads have no planted faults of their own.
