# A restore ended before it had standbys (tools-5)

**Found by** an independent test of the operator's tools. With the link between two cells cut, a restore exited 0 and said nothing, and no standby had a key.

**Cause.** A range with no standby confirmed every write, because it had nothing to wait for. A new table's spans have none until their backfills end.

**Fix.** A range confirms only what a standby has. The restore alone decides not to wait: for a table with `--no-standby`, and with a notice, where the directory says that no cell may hold a standby.
The map cannot show that, because only the directory knows the cells' sizes.

A restore gives up on a standby that makes no progress. A backfill that is begun again and again would have looked like progress, since each new follower starts at the present clock. So only what a follower has reported counts.

**Tests.** `TestARangeConfirmsOnlyWhatItsStandbyHas`, which had asserted the bug, and `TestARestoreLeavesKeysWithNoStandbyOnlyIfTheyCanHaveNone`.

**Cost.** A restore waits for the first backfills. A layout takes one more call to the directory.
