# Ranges that merge, and why real cells do not yet

Cheap rounds want few ranges on a node ([3350](3350-one-range-and-one-leader-for-each-copyset.md)), and a range of 50 GiB could not be copied. There were two ways to have both.

| | Split off 1 GiB, move it, and merge it (`d90d1d17`; `7a4c461e` turns it on) | One group, [copied in pieces](3351-copying-a-large-range-in-pieces.md) (`5865ff1c`) |
| --- | --- | --- |
| To move one replica of 52 GiB (derived) | 52 splits, 52 moves and 52 merges, which are 364 generations for the map and for clients | One move: 4 generations, and one entry |
| What clients see (measured) | 149 merges in 43 s at 5,000 writes/s on three real nodes: no error, and every answer right. But p99 rose from 19 to 68 ms, and the longest stall from 26 to 147 ms. One cause is fixed below; we have not measured again. | Nothing new |
| While a voter is dead | Ranges cannot merge, so a repair leaves its pieces until it ends | No difference |
| New states for old disks and `node trust` | Sealed, absorbed, and unable to apply a merge | None: the result is an ordinary snapshot |

The pieces won, and with them new data needs no merge. Merges would still help a table from `4cc6361b`, which keeps its small ranges, and would undo the two splits of a surge.
So the core stays, behind `Policy.Merges`, which only the simulation sets.

## The protocol

1. The right range commits a seal, which names a generation of its left neighbor. It serves nothing from then on.
2. The entry that ends that generation decides. It is a merge only if one node leads both ranges, and every replica has synced the seal within 150 ms. Any other leader calls the merge off.
3. A replica that applies the merge first applies its neighbor's log up to the seal. If its disk lacks that, it still votes, but waits for a snapshot.
4. A replica that missed its range's end falls silent. It is erased once the cell controller sees leaders for all its keys, since it may be their last copy.

Our first rule for reopening a sealed range was that its neighbor had a later generation and still ended at the boundary. That is wrong if the neighbor has merged and then
split at the same place. So a range records the generation in which its upper boundary was made. `TestNoGenerationMisjudgesAMerge` checks every pair of generations.

Retry records stay in their slots. If the two sides were filling different slots, the next turn waits a whole window. Ranges whose time is ahead of the cell's do not merge, because the other side's keys would expire early.

## What the simulation found

In 5 of the first 40 seeds of `TestMergeSeeds`, replicas differed. A restarted store applied the entries just before a merge with the merged bounds, and so cleared a slot of the right side's retry records.
After that fix 100 seeds passed, with 825 merges, 64 called off, and 261 splits at a former boundary. The seeds also caught a planted early reopening, at seed 31, and lost request ids, at seed 24.

A story then found that a merged range served nothing until the map had it, because its wider bounds looked like a missed split. No seed had noticed, since clients retry.

## What is missing

- **`node trust` of a disk from before a merge.** An absorbed replica stays silent, tombstones refuse it, and clients keep the merged route, whose generation is higher. A sealed range also never reopens if its neighbor goes back.
- **A fleet's copies.** Two homes have separate backlogs, first writes and marks of what they sent, by which a standby notices a restore. Two standbys have separate positions. `Evaluator.CanAbsorb` refuses any range with a role, or with a backup's cut.
- **Neighbors on different nodes.** The planner moves nothing in order to merge it.
- The released client has not been run against a merge.
