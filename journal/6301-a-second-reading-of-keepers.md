# A second reading of keepers

> **Superseded in part.** [6720](6720-keepers-by-default.md) made keepers the default.

- Tests: `internal/lab/sim/keeperfaults_test.go`, and `cellstone drill keepers` in a program that is built with `-tags keepers`

**The problem.** [Keepers](6300-the-keepers-log.md) were behind their gate, with one suspected loss and several weaknesses. Somebody who had not written them read all their code against the design.

## Losses

| Loss | Found by | Now |
| --- | --- | --- |
| A home that is restored to before its table had keepers answered its standby, whose watermark then passed the tail. | Their author. A story showed it. | No cold range gives entries until its role is confirmed. The stored flag that limited this to some tables is gone. |
| An old keeper was verified against what the home had *stored* of its confirmations. A leader acknowledges before it stores that, so after an election a restored log passed for complete. | Reading. A unit test shows it. | It must have all up to its replacement, unless a successor counts. That one got all that follows the stored mark. |
| A restored log with one part for several ranges could be verified on the first range's word, for a moment. | Reading. No test shows it. | Only an answer that covers the whole part counts. |
| An old standby was freed on a figure that its home had given 15 s earlier. The home and its next standby had both been restored since. **This needs no keeper.** | Seed 5024 of the search | It is freed only while the home is open, and never once that has gone on from older data. |

For the first, a cold range could instead have given what its disks had, and promised nothing later. But a stream goes by its slowest range, so that would have copied next to nothing.
The price of the rule is that a home which restarts out of everybody's reach but its standby's no longer sends its last writes before it opens.

## A home that dies before its new log is verified

An absent log cannot be told from a restored one, so that failover needed an operator. Behind a cut link it was so for 15 s in every 75. The first story of this entry failed on it by accident.

| Option | |
| --- | --- |
| Trust a log whose range has been warm since before it was named | A count of reopenings repeats after a restore, so the proof must be stored in that range, before anybody knows that it will hold a log. Times would do only if no clock steps. |
| The home counts a keeper only once the directory says so | A restored directory could then learn of that only from the dead home. |
| **A new keeper is a candidate, and confirms nothing until its own map says otherwise** | Chosen. No range changes. A failover ignores a candidate, and one that ails is dropped with no old keeper. |

It costs one report and one decision. With no live standby there is no failover to protect, so such a keeper counts at once. The model has no candidates.

## The log's bound

4 GiB for each log was too little for one span, and no bound for many. The logs that a node leads now share a sixteenth of its disk, or `--keeper-log-size`, and only those above an even share are full.
On a 4 TB disk that is 53 hours of one full-size span. A log's range never splits, and no log of even 1 GiB has been run.

## Plain writes

A keeper pulled once in each round trip, and deflated and stored every entry, although the standby had it a moment later. A range now calls its keeper spare unless a write has waited within 2 s,
its standby is a second behind or missing, or its table has a lag limit. At 500 ms, a healthy stream with partitions woke it in 5 seeds of some 70. A spare keeper pulls twice a second, and gets no entries. The first write that waits wakes it, as it does for a span at rest.

## The checkers

| Eased for keepers | Now |
| --- | --- |
| A span with a tail had a prefix of its own. | Only beyond its stream's cut, and only if it had a keeper. |
| Any waiting write could go once a log was retired. | Only one that a keeper had confirmed, and a salvage must list it unless that keeper is destroyed too. |
| A write was within the lag limit once a home had put it in an answer to a keeper. | Once the keeper has confirmed it. |
| The last failover overruled any silent keeper. | Only if a second cell is destroyed. |
| `TestPerCellSeeds` checked no home if no cell was active, since seed 72. That is right, but left such runs unchecked. | It then fails a cell back, and checks again. |

The search of recoveries now also takes a table's keepers away and back. One of its checks was wrong: it asked for the put of a basket that had been deleted before its span was given up (seed 630051).
It now asks for that basket's order in its place, and for nothing if the basket had a ttl. Nobody else has checked that change.

## The drill

Three cells on four cores of a crowded machine, with 80 ms between regions. Each figure is from one run. Faults lasted 6 s, and `killed` also 60 s. No run lost an order, but the first could not be read back; see below.

| | Measured | Target |
| --- | --- | --- |
| p99 of a durable `Place` | 205 ms, and 425 ms while the machine was most crowded | 250 ms |
| Checkouts in the worst 5 s, with a cell killed, paused or cut off, or one link cut | 100% | 99% |
| The slowest waiting write meanwhile; none failed | 735 ms | 1 s |
| A lost region's carts and waiting writes work after | 11.5 s | 13 s |

Plain writes took 272, 150 and 138 µs of CPU time with a keeper, against 205, 156 and 154 µs without, in alternate runs. That shows no difference beyond the noise.

## What remains

- **The gate's 1,000 seeds are still owed.** 286 of `TestHastyKeeperSeeds` from 633001 ran on this entry's last code, and 1 failed. 260 from 631001 passed just before the change to a second.
  Seed 633080 passes the bound on a process's turns. Two failovers had put many spans in one cell, and the calls were those of streams' partitions. It is not fixed.
- Of the 27 stories, 23 ran on 25 seeds, and none on 100. The drill has not run on nine cells, with the race detector, or five times. CI plays it only once the gate is open.
- **A cell that restarts while its keeper's cell is failed over is adopted, and its durable shard then needs a repair.** Without keepers it would simply have opened. The first run of `keeper-dies` showed that, and the scene now counts
  such shards and repairs them, a step that no run has taken yet. The shard should be `unconfirmed` until the retired log has been compared, as it is for a retired standby. Fix this before the gate opens.
- Jobs have no keepers.
- After an adoption, a span's first keeper begins with a gap. Until the backfill ends, it confirms new writes, but no retry.
- An unverified keeper that an operator accepts leaves an inventory without a demand for a repair, as an unverified standby does.
- The simulation cannot give a new cell an old one's name, so that is tested only in the directory.
- To open the gate, delete the two files `keepers_on.go`, `keepers_off.go`, and the mentions of `-tags keepers` in the changelog and `docs/concepts/keepers.md`. Add `Keepers` to the drills, and give the default in `docs/operations/inventories.md`.
