# A model of keepers, and their random search

**The problem.** The design of [keepers](6310-keepers-in-the-directory.md) came with a model of one span of one range. It had no moves, adoptions or fallbacks, and it was a program that nothing ran.
It is now `internal/lab/keepermodel`, on the search that the other models use. The directory's rules were written first, and the model was extended straight afterwards. It found no fault in them.

| Added | Wrong variants that it catches |
| --- | --- |
| Moves | A move goes by the keeper's word. A cold home moves once only its standby is compared. |
| Adoptions, and the invariant that a log is freed only on proof | An adoption drops the logs. An operator's opening frees tails that were never read. |
| Fallbacks, and the invariant that a home has one history | A fallback takes a tail. A fallback counts as whole. |
| Two ranges | A log confirms, trims or is applied range by range. One range's word drops the old keeper. |

The first model's 15 variants are still caught. The old check for a prefix let a copy mix two histories, so a fallback with a tail would have passed it.

Two ranges have a model of their own, with no directory and no restore, since a second range would multiply the first model's states. Even that has 22.7 million states with four writes, so CI makes two.
The larger searches have 56 million states besides, and each one holds. CI's take about 12 s of one core, nearly all of it for three wrong variants.

## The random search

`TestKeeperSeeds` adds keepers to the fleet's random faults, and `TestHastyKeeperSeeds` to the search of recoveries. The second reads the logs from the disks, so that a write which only a log has is still owed.
Whenever a span claims whole failovers, it also reads each write that had waited.

**The first version of that passed 125 seeds, and proved little.** A planted bug that applied no tail at all passed seven of seven. A tail seldom had a write that waited, and after a few hasty steps the fleet seldom had
what a whole failover needs. Now each run begins with a step on a healthy fleet, and writes go to the cell that is cut from its standby. The same bug then failed two of the first four seeds.

| Found | By |
| --- | --- |
| After a move, a tail did not join on to a standby that had pulled nothing yet, and the new home stayed closed. | 1 of 100 seeds of `TestKeeperSeeds` |
| A cold home called a keeper whose cell had been forgotten. | 3 of 71 seeds of `TestHastyKeeperSeeds` |

## What remains

- The gate needs 1,000 new seeds of `TestHastyKeeperSeeds`. A seed takes about 10 s of one core, and fewer than 100 have run on its present steps.
- That search reads logs only for keys that are written once, so an order that only a log has is excused when disks change.
- The model has no restored directory, no second restore, and no message that outlives a restore. It knows exactly which cells have restarted.
