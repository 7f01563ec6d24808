# Tables and carts in the search of recoveries

- Tests: `hastytables_test.go` and `hastycarts_test.go` in `internal/lab/sim`, and `TestStoryAnOldStandbyCanBeSalvagedOnceItsTableAllowsNoOther`

## The problem

`TestTableSeeds` and `TestCartSeeds` never put a disk back, and `TestHastyOperatorSeeds` had only plain keys. So nothing tested a drop, a change of policy or a shard beside a restore.

## What is owed

| Part | Check |
| --- | --- |
| Tables | A visitor stays with the table that it began on, and no copy may answer it after the drop. No table goes unasked, and no key appears in the next table of its name. |
| Carts | Each acknowledged order and cancel is a receipt, so it is served or listed. No open shard lacks one that some copy had, unless an operator has accepted a loss there since. |
| Books | They balance by themselves if no disk was put back and no cell was forgotten, and otherwise after a repair. Each item's free units are then counted against the carts. |

The checks of `TestCartSeeds` could not be used, because they hold every cart to its last answer, which a restore may undo. Receipts already know which copies had a write.

## What it found

An old standby that is kept until its successor catches up could never be salvaged or forgotten once its table was altered to allow no standby. Seeds 9 and 11 showed that, and the directory now ends that wait.

## Wrong guesses

- The operator first accepted losses at random, also of open shards, which excused every order before that. A planted bug that keeps shards open after a failover then passed the usual 16 seeds, and failed 2 of 6 others. The operator now accepts only where a shard says that it is closed, every tenth seed sells, and the bug fails 4 of the 16.
- With more kinds of step, the usual 16 seeds lost no key with a ttl. Some runs now begin with the step that they must cover.
- One run passed the simulation's bound of 300,000 turns for a process, under a steady 1,600 turns a second. It was long, and had no storm. These runs now apply the bound to each two minutes.

## Seeds

A seed takes about 10 s of one core, and the machine was shared, so we ran about 880 new seeds on three versions, and not the 2,000 that we meant to. Three failed, all on 3d20a046's search, and none is fixed.

| Seed | Bug | Steps |
| --- | --- | --- |
| 8610151 | hasty-4 | A home of jobs is restored, and its span is frozen 150 ms later. The standby is restored further back 14 ms after that, and the move ends on its earlier report. To keep the old home at every such move would close it. |
| 8600231 | hasty-5 | During a drain, a table is altered to have no standby. The directory stops, and the home is restored to before that. It opens with no marks and no follower, although a retired copy has a later write. |
| 8610154 | hasty-6 | A table gets a feed, its home is cut off, and a surge of 4 KiB values follows. The feed may only have doubled the last entry, but we have not traced it. |

They were closed later, in [6203](6203-jobs-keep-their-old-home-until-they-have-two-copies.md) and [6204](bugs/6204-a-home-restored-to-before-it-lost-its-standby.md).
In hasty-6 the check was wrong. The backlog was one entry, of five writes and their feed, and the check allowed only 16 KiB for the newest entry.

## What remains

- No table of the search is shared, and no cart lives long enough to be archived.
- No stock is added during the faults, so an item's home loses only transfers.
