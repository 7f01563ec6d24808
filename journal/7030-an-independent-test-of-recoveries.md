# An independent test of recoveries

- Repeat: `checker/run /tmp/checks salvage-forget keeper-not-whole keeper-gap durable-twice durable-moves durable-plain carts-clocks`

Only their authors had tested the changes of [6712](6712-a-shard-is-made-plain-without-its-standby.md), [6720](6720-keepers-by-default.md), [6820](6820-doubt-is-shared-and-holds-outlast-it.md)
and [6840](6840-forget-asks-the-home.md), and mostly in the simulation. An independent test played them on real processes, from the manual. The machine's load was 200 to 600, so no time here is a figure.
**No write was lost beyond what an operator had accepted, and every dropped one was listed.** One failover was refused for no good reason, and one salvage doubted many live keys.

## Promises and results

| Promise | Played | Result |
| --- | --- | --- |
| `--forget` frees only what it has written out, and only while each home is open | With `--allow-uncertain`, a full disk, a closed pipe, a paused home, a cut one, no directory, and a home on old disks | Refused each time, and the list stayed the same. |
| `whole` turns false if a new home goes without a log | The keeper died during its tail, and the home was adopted | Status and the event log said so, also after a restart of the directory. The salvage listed every dropped write. |
| A failover is refused if the log has a gap (P30) | The backlog overflowed with the standby, the keeper or both cut off | With both it was refused, and with either it kept every write that waited. With `--accept-unknown-loss` it was not whole, and the salvage was exact. |
| A salvage lists lost jobs and stops, and no job that ran (P8) | A day passed after a whole failover, and after one that was not. Then a standby went back to before 24 stops and 24 submissions. | Nothing was listed in the first two. The third listed exactly the 4 lost jobs, and as `swept` the 8 that ran again. |
| A hold never ends early | Holds of 50 s were taken in doubt, and the time then leapt 30 minutes, alone, after a cell's restart and after a failover | All 18 ended after 51 to 66 s. |
| A default inventory loses no order and needs no operator (P29) | Two failovers in a row, in three cells and in four; a home lost during a drain of its standby, during its own failback, and just after an election in the directory | No order was lost, and no shard needed a repair. One failover was wrongly refused; see below. Two were rightly refused, since a standby had just restarted. |
| A shard that was made plain stays closed until it has its orders (P26) | Its home was lost before the standby had heard of the change, also after it was made durable again | It stayed closed, and replayed them. |
| Deletes free a full disk, and many ranges restart ([6740](bugs/6740-deletes-that-freed-nothing.md), [6741](bugs/6741-questions-that-starved-the-metadata-range.md)) | Their own three scenes, once each | Passed. |
| Bad input changes nothing | 16 wrong or untimely commands, with a cell dead | Each was refused with its reason, or had nothing to do. |

## A new leader took a standby for dead

A new log begins as a candidate if the span has a standby that a failover could promote. The directory asked whether it had *heard* that standby lately, and a leader of half a second had not.
So the log counted before it was verified. The home died a moment later, and its failover was refused as `lag_unknown`. A standing order would have stopped there too.

The rule now asks how long the leader has listened in vain. The other choice was to make no log until every cell has reported, but that would stall writes that wait whenever a cell is dead.
The cost is that for 3 s after an election, a log beside a standby that is really dead counts one report later.

## What the manual left out

- In a fleet of two with one cell dead, a plain inventory sells only its shards' shares, even of items whose home is alive. The rest sold once the dead cell was forgotten.
- A cell that restarts with all its clocks an hour ahead believes them for a moment. Its nodes then made cart ids that were refused as `bad_request`, and holds in another cell that lasted an hour too long.
  That is outside the assumption on clocks, and loses nothing. The shard could bound a hold's date from above too, for one more operation in every hold. It was not built, and `carts-clocks` no longer restarts a whole cell.
- `--forget` cannot know what a pipe's reader does with the list.

## Seed 633080 is explained

[6720](6720-keepers-by-default.md) could not repeat this failure of `TestHastyKeeperSeeds`. The code that ran was never a commit: it was `e614a945` with the one-line change of `69ea9269`, which was then rebased over other work. On that tree it fails again.

It was a steady load, and no storm. Every fourth seed gives even a span of one range a stream's worker. After a second failover, one node had 12 workers, and their calls rose from about 230 a second to 770.
They fell to 300 after 35 s. The node took its 300,000th turn 1.2 s before the count was due to be reset. With the bound raised, the run passes every check, and on today's code it passes as it is.
So the bound is not far beyond every sound run. We left it, since it has failed one seed in well over a thousand.

## A second reading of two checks

Both had been changed to let a failover cease to be whole.

| Check | Verdict |
| --- | --- |
| The simulation's `checkReport` | **Slightly loose.** After any restore of the directory, a failover that had never been whole could be reported as whole. Now only one that was to be whole may change. |
| The checker's `figures` | **Too loose.** Any adoption, even a later one, let `whole` change either way at any time. It may now turn false only after a cause, and never true again. |

## Wrong guesses

- A command died with no output, and we suspected the product. Another program on the machine had signaled a process id that had been reused.
- Four first runs were broken by their scenes, and not by the product. One demanded that `inventory alter` finish while a home was cut off, and three dropped writes by an adoption or an accepted loss that the checker did not know of.
  A scene can now say that it gives up a log. Nobody else has read that excuse, or the two stricter checks.

## What remains

- A home was lost 3 s into the backfill of a next standby, which had 17 later writes and so was kept. Its salvage was `uncertain`, and called 725 keys `maybe_deleted` that were all older than the backfill.
  [6710](6710-a-next-standby-after-a-failover.md) lets such a copy speak for the keys that its backfill may have reached, which [a story has since shown to be enough](bugs/7100-the-salvage-of-an-unfinished-copy.md). It is not fixed. No check of the checker reads that field's extras.
- Each scene in the checker ran two or three times, five of them once with TLS. Those of jobs, of a leap and of bad input have no automatic check, and are not in the checker.
- In the first run of `carts-clocks`, 1 of 18 orders timed out after all faults had ended. The machine was starved, but we did not show that this was the cause.
