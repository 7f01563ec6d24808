# Two seeds of carts, and a restore that gave up

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/sim -run 'TestCartSeeds$' -seed 42`, the same with 64, and `go test ./internal/lab/inventorysim -run FarBehind`

[6800](6800-an-order-changes.md) left two seeds failing, and its guess was wrong for both. The full run plays only seeds 1 to 6, and demands no coverage of so few.

## Seed 64: an admitted cell became a newcomer again

The guess was that only the test had forgotten the cell. In fact a restored directory still had it as a newcomer, and noted its new addresses. That record had the revision of the admitted one, and won the tie by its text.
A newcomer has no shards, so calls on that cell's carts failed with `unknown_cell` until it was admitted again.

| Option | |
| --- | --- |
| A restored directory revises no cell until it has heard from all | It needs their addresses in order to hear from them. |
| Put the era in a cell's revision, as in a span's | The stale record would then always win. |
| **A newcomer's record loses to any other of its name** | Chosen. No directory ever makes that change on purpose, so the order stays total. |

## Seed 42: a needless repair

A shard had restarted without its keeper, and was moved before that log had been compared with it. The guess was that the verdict had been lost with the old leader's memory, but there had been none yet.
The adopted home knows exactly which versions it may lack. A later home does not, so it took each row that had since been overwritten for a lost one. That is safe, but the shard stays closed.

| Option | |
| --- | --- |
| Store the verdict in the shard | It does nothing if the keeper is dead until after the move. |
| Send a home's gaps along with a move | Two cells split a span differently, and streams would need a new format. |
| Accept a later version of the row as proof, since the shard is closed | It would survive a failover too. But it changes the proof that keeps a unit from being sold twice, and we had no time to search it. |
| **The span does not move until its shards have their answer** | Chosen. The directory asks them, so unlike the option that [6720](6720-keepers-by-default.md) rejected, the wait ends when an operator opens the shard. |

A failover of such a shard can still end in a needless repair.

## A restore and a slow standby

On starved cores, a restore ended because closing a shard timed out. The step was in fact repeated, but each attempt waited 3 s for the standby, and all of them 20 s. So a standby that stayed 4 s behind could never be enough.
An attempt now waits as long as the earlier ones took, up to 20 s. Once shards are being closed, a step has the two minutes that a page of the load has.
