# A cut for backups

## The problem
A backup must never have an order without the stock change before it. Reading a cell takes minutes or hours, its ranges have no
common log, and the store keeps one version of each row. In a cell of 1,500 nodes some leader changes during every backup, so
a design that starts again at an election never finishes. Only the chosen option was built; the table is reasoning.

| Option | Cost to checkout | An election, split or death | Why not |
| --- | --- | --- | --- |
| Pause every range, and take Pebble snapshots | A stall of the whole cell, for as long as its slowest range takes | Loses the snapshot | It needs no clocks, but stalls are what we least want. |
| Pin a snapshot on every replica, at a log entry | Compaction frees nothing for hours | Survives, until replicas have moved | Reads must find a node and not a range. |
| Copy rows loosely, and replay the outbox over them, as a seed does | Every write is stored twice | Survives | A third follower in the code that decides what a failover loses. A slow backup would overflow the outbox, and a restore must replay in order. |
| Read a standby that has been told to stop | Its lag grows for the whole backup | Survives | A cut for each stream and not each cell, and nothing for a lone cell. |
| Every version of every row | Always, and garbage collection | Survives | Rejected for streams already ([100](100-streams.md)). |
| **Keep the old row at its first write after the cut** | One more row for each key that changes, and only during a backup | Survives | Chosen. |

Checkout suits it. Orders are new keys, which keep nothing, and a hot item keeps one row however often it sells. The leader has the
old row in hand anyway, to test the condition. Kept rows go through the log and are keyed by position, so snapshots and splits carry them
with no new code. A page merges them with the current rows, so the cursor is just a key, and the result is a plain sorted list that can be
restored in any order.

## Choosing the moment
The cut is a timestamp half a second or more ahead of every range's clock. A range that has already passed it says so, and the backup
tries again further ahead. Nobody pushes a range *over* the cut: that would end it earlier there than elsewhere. A range
is read only once its store holds an entry from beyond the cut, which is what a stream's closing does.

So order between two clients rests on clocks, as it does for standbys. For one client it rests on the clock that answers carry.
A lone cell sent none, having no standby. It now does, while it has a cut.

## Does the test notice?
Six writers go round 23 keys each, in many ranges, one write at a time, and every fifth write is a delete. The backup is held after its first
pages while ranges split, replicas move to new nodes and a rack dies. Then it is restored, and each writer's keys must be a prefix of its writes.

| Build | Result |
| --- | --- |
| No cut: pages show the current rows | 6 of 6 writers broken |
| The upper ranges' cut is a second later (`TestABrokenCutIsCaught`) | 6 of 6 |
| Nodes' clocks up to 400 ms apart | None, in 3 runs |
| The same, and answers carry no clock | None, in 3 runs |
| The same, and clocks are not raised to the highest first | 6 of 6, in each of 3 runs |
| Clocks apart and not raised, but answers carry one | None, in 3 runs |

Wrong guess: that the fourth would fail. Raising the ranges to the highest clock was meant only to save waiting for a slow one. It also
sets them to within one round of calls of each other, which was less than these writers leave between writes. We promise nothing from that.

## Restore
Ordinary puts would have been less code, but a row's version must be above its old one, or a stale `if_version` could match. So a range loads a
page at a time, raises its clock past the cut, and skips keys that are there, which makes a repeat harmless. Old versions could not be
kept: a stream copies by version, and would never send them. One row in the directory says which backup is unfinished. Without it,
"refuse a table that has keys" and "run it again" contradict each other.

Retry records were left out. They last 15 minutes, and few restores end so soon after their cut. So were jobs: a rehearsal must not run last night's.

## What it costs
All on one machine that other work kept far past its cores (a load average near 180 on 32), so these are rough. A lone cell of three nodes took 10,000 writes
a second for two minutes, and eight backups of 1.0 to 1.3 million keys were made meanwhile.

| During | Seconds | Median of each second's write p99 | Worst |
| --- | --- | --- | --- |
| No backup | 42 | 5.7 ms | 309 ms |
| A backup at the default rate, which reached 12 to 16 MiB/s | 18 | 7.2 ms | 127 ms |
| A backup at `--rate 8MiB` | 41 | 11.7 ms | 46 ms |

No write was refused. That the slower backup looks dearer shows how much of this is noise; it wants a quiet machine. The command took 44 MB to back up
141 MiB, and 49 MB to restore 119 MiB into three cells, in 5.7 s.

## What is missing
A span that changes its home ends the backup, because its heir never had the cut. Sending the cut down the stream would mend that, at the price of
touching the stream. One command reads everything, which will not do for petabytes. The simulation does not make backups.
