# Reports carry changes

```sh
go test ./internal/control/controller -run '^$' -bench FullCell
```

## The problem
An independent review measured a cell of 1,500 nodes and 210,000 ranges. Its reports were 216 MB of JSON a second, and took 3
to 4 cores. A step held the lock for 0.4 s, and a status for 3.6 to 4.3 s.

The rules for restored disks need every replica's exact state, followers and former voters included. They also need to know
that a replica is absent.

## Options
| Option | |
| --- | --- |
| Only leaders report, and only changes or once a minute | Not built. A range in need of those rules has no leader. |
| Round the counters, or send them less often | Not built. The latest copy is chosen by the exact end of each log. |
| Make every rule incremental | Not built. It would rewrite rules that took many simulations to get right. |
| **Send edits, and rebuild the whole report before any rule reads it** | Chosen. The rules see what they saw before. |

An edit applies only to the status report with the same process and serial, and otherwise the controller asks for the whole.
`TestAControllerHoldsExactlyAStatusReportThatTheNodeMade` loses, repeats and reorders reports and replies between a restarting
node and two controllers. The simulation's nodes send edits too.

Three more changes came with it. An index by range replaces the searches through every report. A status examines only the
ranges that `findTroubled` cannot clear, and the controller's stories compare each status with one that examines them all.
Plans are made outside the lock, at most once in 10 µs for each range.

## Measurements
Every range takes writes in every second, which is the worst case. A console asks every 1.5 s, and one node dies. There is no
network and no disk, and the cores include the JSON encoding that the nodes would do. Each row is one run.

| | Ranges | Cores | Reports, MB/s | Status: median, worst | Found dead after |
| --- | --- | --- | --- | --- | --- |
| Before (the review) | 210,000 | 3 to 4 | 216 | 3.6 to 4.3 s | Not in 120 s |
| These changes, on 3 shared cores | 210,000 | 0.79 | 11.5 | 186, 216 ms | 60.3 s |
| The same, on 4 cores of a machine that ran other benchmarks too | 210,000 | **1.01** | 11.5 | 153, 318 ms | 60.5 s |
| | 9,000 | 0.13 | 0.9 | 12, 29 ms | 60.3 s |

A fifth of the time went to searches of the map from range ID to watch, four for each replica. A report now keeps its watches,
and the checks for histories that were given up are skipped until a trust epoch has been seen. That came after these runs,
and its gain has not been measured.

| One status, ms | Healthy | A rack is lost | A new controller, with no reports |
| --- | --- | --- | --- |
| 9,000 ranges | 8 | 14 | 52 |
| 210,000 ranges | 164 | **327** | **1,144** (shared cores) |

So the target of 200 ms is missed at 210,000 ranges when thousands of them have problems.

## What still grows
- The controller still visits every replica of every report. Only the bytes and the decoding follow the changes.
- `findLaterCopies` reads every report for each replica that has missed a split, and `hasNoCopy` for each range that is gone.
- Each node copies and hashes its whole map for each change, which took 16 ms at 210,000 ranges in the review.

## A wrong guess
We expected small edits to be enough. A new controller needs all 1,500 whole reports at once, which in JSON would have taken
most of the 4 s that it gives its nodes. So a whole report is edits too, from an empty list.
