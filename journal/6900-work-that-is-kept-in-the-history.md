# Work that is kept in the history

The commits from the base `e0a1354e` to the tip `c31670df` are in the history, but not in this tree. They build, but they have never been through the full suite together.

To go on, make a branch at that tip, cherry-pick the later commits of `main` onto it, and land that whole tree. Git thinks that it is merged already. The documents have moved into folders there.

| Part | Entries at the tip | State |
| --- | --- | --- |
| The last known wrong answers | 6820, 6840, 6841 | clocks-6703, `salvage --forget`, `whole` and swept jobs are fixed. |
| The manual | 6850 to 6855 | 58,000 words. A new reader has followed it. Its figures are not final, and the journal's index lacks the entries from 6800. |
| Orders that change, listings and imports | 6800, 6801 | An import raises checkout's p99 by half or more. |
| Incremental backups, and restores to a moment | 6810 | Its cost to checkout is not measured. |
| Checkout after a failover, and moves of leaders | 6830, 6831 | The likely fix for the fall at 150,000 carts/s is switched off, since one machine did not show the fault. |
| Several processes on a machine, and streams as load | 6860 to 6862 | No gain has been measured. A grown cell still has more ranges than a fresh one. |
| Reading ahead under overload | 6870, 6871 | Rows in a flat table missed 22 µs, and are not in the tip's tree. |
| The console, and the list of format numbers | 6880, 6881 | The drill of upgrades passed ten times running. The linter now needs npm. |

## Known failures at the tip
- `TestAnInventoryIsRestoredBesideItself…` failed with the race detector on starved cores. Closing a shard timed out, and the restore does not try that again.
- `TestCartsInEveryProtocol` failed twice in the same conditions. It was changed, and has since passed only without the detector.
- `TestCartSeeds` failed seeds 42 and 64, with no loss seen. No seed of 20 reached `cartReplayed`, which the sweep of 200 demands.
- `drill keepers` on nine cells made no progress on a crowded machine.
- Just after a failover, status said that keys were out of reach in a cell that was serving them.
- The pinned list of format numbers may lack some of the inventory's.

## What needs an independent test
No part above has had one, but for the manual. Neither have these, which are in this tree: next standbys that a failover keeps, making a shard plain without its standby, the two fixes of 6740 and 6741,
the refusals of `--forget` and of a log with a gap, quotas across a cut, and preemption on remote leases.

These changed checks need a second reader: `sim/repeats.go`, the checker's `figures`, the inventory's model and simulation as 6800 changed them, and those of jobs in 6751.

## Designs that lost
| Commit | What |
| --- | --- |
| `aafa6e14` | Rows in a flat table |
| `66b28c64` | The event loop on its own thread, at a higher priority. It is not proven either way. |
| `b3da9bf6` | Two partial rules for the layout of a grown cell |
