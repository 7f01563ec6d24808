# A restarted node that led too soon

> **Superseded** by [3401](../3401-filters-that-survive-a-restart.md).

- Date: 2027-01-01. Status: current. It removes one cause of refusals after a restart. A second cause is left.
- Winner: `8f33267`, and its correction `179826e`. Loser: `be22e76`.
- Repeat: `TOP_RATE=114818 scripts/performance stall-3-kill --patience=3m`

## The problem
Short drills had shown kills that stalled writes for under 30 ms. The first drill of 30 kills, on three nodes at 76,545 writes/s, began as well. But from the twelfth round on,
callers saw errors in nearly every round, 9.3 million in all. Thirty pauses under the same load gave none. So the cause needed both a restart and some minutes of data.

We kept a cell under that load for six minutes, and profiled all three nodes around further kills. A restarted node was still building its Bloom filters 30 s later.
It had been given its leaderships back after 10 s. A leader with no filter searches Pebble for each request ID, on its event loop: that took 0.6 to 1.4 s
of a profile of 3 or 4 s, against about 0.1 s with a filter. In a cell of three, the next kill then gave that node half of the ranges.

The filters take so long because they hold every undated request ID of the last 10 to 15 minutes, as well as every row, and each is built in two passes.
[641](../641-a-new-leader-and-a-returning-node.md) had named this risk, and had judged that 10 s was enough. It had measured only small stores.
This may also be what [670](../670-a-store-that-falls-behind.md) looked for and did not find, because its runs had no restarts. We have not shown that.

## How others solve it
RocksDB and Pebble keep a filter in each file, so there is nothing to rebuild, but a lookup asks every level. Cassandra writes each file's filter to disk, and loads it at the start.
Load balancers such as Envoy have a slow start, and services commonly report that they are not ready until their caches are warm.

## Options
| Option | | |
| --- | --- | --- |
| A longer `--steady-after` | *Not built* | No fixed time suits both an empty node and a full one. |
| Keep the filters on disk | *Not built* | It is the real cure. But it is a new format that could hide a key after a crash, so it belongs to a redesign of the store. |
| **Build the filters at the start, and lead again only afterwards** | *Measured* | The node reports that it is warming up, and the controller treats it as it treats any node that has just come back. |

The wait is at most three minutes, and then `--steady-after`. A node that is warming up still votes, and still wins an election if its range needs it.

Each of these is *measured* in one run, on a machine that ran little else. The second has fewer rounds because each of them waits for the filters.

| | Before | After |
| --- | --- | --- |
| Kills, and the length of the run | 30 in 526 s | 19 in 691 s |
| The first round in which a caller saw an error began at | 198 s | 447 s |
| Errors in rounds that began in the first 510 s | 9,336,098 | 1,073,913 |
| Errors in all rounds | 9,336,098 | 2,746,986 |
| Worst stall after a kill, and the median | 266 ms; 71 ms | 114 ms; under 25 ms |
| Worst stall at a return, and the median | 177 ms; 71 ms | 125 ms; 42 ms |
| From a restart until the node led again | About 11 s | Rising with the data, to 46 s |

## A wrong step
The first version warmed up in the second call of `Store.Tend`. It changed nothing, because the first call was already building the same filters by the old rule, and did not report it.
The profiles showed `buildFilter` with no `warmUp` above it. The unit test had passed, because its replica had too few new keys for the old rule to apply.

## What is left
- **Three of the last five rounds still gave errors.** We suspect the memory for filters, but have not profiled it. With the default `--memory` of 2 GiB there is room for about
  45 million keys, and at 447 s a node had about 43 million rows and IDs (*derived*). A store whose memory does not grow with undated request IDs would remove that limit.
- An independent review found that a quiet replica could take the memory that a busy one needed. `179826e` builds the busiest first. It came after the measurement.
- The review also found these, which we left. A node reports nothing in the second before it begins to warm up. A replica that applies no entry in that second, or
  that is refilled by a snapshot, is not warmed up. Erased data is reclaimed only after the warm-up, and ranges on the node neither split for size nor move for balance until then.
  No committed test covers the time limit, or the line that puts the store's answer in the node's report.
