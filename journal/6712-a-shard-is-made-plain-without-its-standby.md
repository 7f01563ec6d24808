# A shard is made plain without its standby

- Tests: `TestStoryAShardIsMadePlainWhileItsOnlyStandbyIsOutOfReach`, `TestDurableSeeds`, the model in `internal/lab/inventorymodel`, and `TestStoryANewCellThatTheFleetForgetsHasStrandedNoUnits`

## The problem

A durable shard needs a second cell for each order, and no design can change that. But its operator could not choose to sell without one. The standby had the row `durable`, and if promoted, would have opened without the plain orders ([6320](6320-durable-inventories.md)).

## Options

| Option | Result |
| --- | --- |
| Reopen without a replay only if the map says durable too | Off and on again would revive the standby's old row. |
| **The row holds the revision that changed the setting, and counts only while the map has that one** | Chosen. The state `ending` is deleted. |

A failover's record comes after the change, so whoever reopens the shard knows of it. A keeper with an old map must not delete a newer row, and the model catches both mistakes.
A restore leaves the row out, because another fleet's revision could be higher than any here.

**Cost.** A change between a cell's death and its failover makes that cell's shards wait for a replay, so the manual says to fail over first.

## A new cell that is forgotten

A cell had shards from the moment that it registered. If it was then destroyed, and the directory restored, nobody knew its name, and a story left 5 of 600 units in a shard that no layout listed.
We could have let a repair take such units back, but nothing would have told anybody to run it. A cell now has no shards until two earlier cells have stored its name, which is already the rule for copies. Until then its shoppers use other cells.

## A shard that reopened too early

Seed 6717139 of `TestHastyOperatorSeeds` failed a shard over twice, the second time to a copy that had been restored to nothing. The keeper waited only for the first failover's cut-off, replayed that one's carts, and opened the shard
35 ms before the second was found to have a gap. It now waits for every cut-off. `TestStoryAShardIsNotReopenedUntilEveryFailoverHasItsCutOff` shows it.

## A forgotten cell's part

A new per-cell table gave a part to every forgotten cell on purpose ([6330](6330-a-table-for-each-cell.md)), since programs find the name in old carts' ids and beside their customers. It now does so only if the fleet has an inventory, or that cell has another part.

## A second reading of changed tests

| Change | Verdict |
| --- | --- |
| The story of a promoted home of jobs was split | As strict. The new case needs `cell adopt`, which P12 says, and the command would be refused if the home were open. |
| The bound on turns applies to each two minutes | It guards against a storm, and promises nothing. A storm still fails the run. |
| `checkBacklogs` allows the newest entry | Right, since a backlog is trimmed by whole entries. It allows only that one. |
| The durable checker excused every shard of a later cell | Too loose. Such a shard must now open by itself if it has the row, and keep every order that was acknowledged. |
| It ended a run at any uncertain cut | Too loose. It now does so only for a home that had a keeper. |

## What remains

If the directory is restored to before the change, and the home is destroyed, a promoted standby opens without the plain orders. In a fleet of two, the assumptions exclude that.
