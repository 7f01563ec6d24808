# One range and one leader for each copyset

A table had two ranges for each node, and every node led. But most of a write's cost is its share of a round of messages and syncs, each leader runs its own rounds, and each range makes its batches smaller.
An earlier trial, with paced rounds on 30 nodes, cost 40 µs a write with one range for each copyset, 53 with six, 112 with 150, and 61 with three leaders.

## The rule

- A new table has one range for each copyset. `--ranges-per-node` with a number gives the old layout.
- A leader above `--split-load` for 2 s splits its range in thirds, and hands two over. In the controller's model that gives a second leader after 4 s, and a third after 8 s. Halves would have left one node with twice the load of the others.
- Under half that load for 10 s, the copyset returns to one leader. Its three ranges stay, since real cells [do not merge](3352-ranges-that-merge.md).
- Size splits a range at 64 GiB, or at an eighth of a disk, because a replica that has fallen behind needs room for a second copy. A node with 450 GB has 8 replicas, where it had 420.
- Nodes are evened out by the width of their ranges. By count, a copyset that had split under load would have sent data to one that had not.

We had meant an idle table to be a single range. But its first surge would then have to copy data before it could use a second copyset, whereas more leaders need no copy.

## Measured

`3350-measure.sh` at `e3864a0e`: three nodes on five cores, 40,000 writes/s for 22 s, two runs. The four cases ran side by side on one disk, and every answer was right.

| On each node | Ranges | CPU for a write, µs | p99, ms |
| --- | --- | --- | --- |
| Nothing | 3 | 41, 41 | 237, 291 |
| 1 GB | 3 | 44, 45 | 23, 22 |
| 1 GB, with `--split-size` divided by 450 | 12 | 47, 50 | 27, 22 |
| 1 GB, in as many ranges as a full node had | 450 | 98, 94 | 139, 72 |

A full node, scaled down, costs 1.15 to 1.22 times an empty one. The empty case also placed 7 and 16% fewer orders than the others. It ran while they were storing
their 9 GB, and it alone began with one leader. We have not told those two causes apart, so a sudden surge on one leader still needs a run of its own.

## What we got wrong

- Two copysets with a common leader both moved away from it, and then both back. Hand-overs that had only been ordered were not counted.
- At the end of a surge, the range whose load was measured last seemed to carry its whole copyset, and split once more.
- By width alone, an empty table of a fleet weighed as much as a full one, so a new node could get only empty ranges. A copy now weighs as much as it has ranges.
- `--backlog-size` is for one range, so one range in place of six cut the outage that a standby survives to a sixth. It is now 2 GiB.

A range with a backlog of over 32 MiB does not split. So a surge gets no more leaders while its standby is far behind, unless an earlier one has left three ranges.

The existing tests and drills set `--ranges-per-node=2`, and so keep their ranges and leaders. `TestLargeRangeSeeds` and one drill have the default.

## A sudden load on a new cell

Three nodes on 12 cores of a quiet machine were given 40,000 writes a second for 6 s, three times each. Every answer was right.

| | Median, ms | p99, ms |
| --- | --- | --- |
| Six ranges, before rounds were paced (`28356eb9`) | 4.4, 4.1, 4.5 | 8.6, 7.6, 8.6 |
| Paced, with `--ranges-per-node=1` | 8.8, 9.4, 9.2 | 16.3, 16.9, 16.3 |
| Paced, with the default | 12.0, 11.2, 11.9 | **206, 229,** 21.9 |

So it is the default layout that makes the first seconds slow. We did not separate the one leader's load from the splits and handovers that follow.
