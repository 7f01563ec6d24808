# A shared table had the feed and the salvage of a dropped table with its name

- Bugs: api-1, ops-10
- Status: fixed for tables that are created under protocol 15
- Found by: independent tests of the clients and of the operator's tools
- Tests: `TestStoryADroppedSharedTableLeavesNothingToItsSuccessor` and `TestTenantSeeds` in `internal/lab/sim`, and
  `TestAKeyBelongsToOneIncarnationOfItsName` in `internal/model/sharedtable`
- Found by a random generator: yes, now. `TestTenantSeeds` fails without the fix.

## How it showed

`changes --since 10m` of a new table listed the dropped table's values, and then a delete that nobody had made. `cell salvage` listed the dropped table's writes as the new one's.

## The cause

A group's keys began with the table's name alone. A drop purges the rows, but the group's feed, its retired copies and its checkpoints keep theirs.

## The fix

A table that is created after a drop of its name stores its keys under `NAME~N`, where N counts the drops. Feeds, scans and restores match that whole prefix.
A salvage leaves out each row whose table is known to have been dropped. Request ids keep their fingerprints, so a retry still gets its first answer after a restore into another incarnation.

| Option | Why it lost |
| --- | --- |
| Record when the table was created, and skip what is older | Versions come from each range's clock, and the date from the directory's. A cell that is 100 ms behind would hide the new table's first writes, and one that is ahead would show the old one's. |
| Collect the ranges' clocks at the end of the purge | That is exact for feeds. A retired copy takes no part in the purge, and its clock may be ahead. |
| Have the purge rewrite the feed's records | An increment that is being read needs them. It would also rewrite up to 4 GiB for each log. |

## The cost

Up to five bytes for each key of such a table, and one more copy of its keys for each write's fingerprint. Other tables pay nothing.

The old values stay on disk until the feed's retention has passed, although nobody can read them. A name that was used again before the upgrade
has no incarnation, so its feed shows its predecessor's changes for that long, and its salvages until they are forgotten. Before the upgrade is finalized, a name is not given out again where that could happen.
