# Increments built on damage, and on another fleet's backups (review-8615, user-1)

**Found by** an independent test of the backups' fixes, and a test of the manual.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a bit was flipped in a large chain, increments exited 0 and could not be restored. | Each read 256 MiB of it. | Each reads all that it builds on. `--reread` limits that, and the command then says what it has not checked. | `TestTheNextBackupFindsDamageAnywhereInALargeOne` |
| A second fleet added to a chain of a70e083e that had no feed, and the restore had its tables. | Such a chain names no fleet, and nothing else was compared. | The fleet must still have one row with the key and the version that the last backup has. | `TestAChainThatNamesNoFleetIsTakenOnlyOnEvidence` |

A bucket's own checksums would spare the read, but they were computed when the object was stored, and a folder has none. The event log knows a fleet's backups, but forgets them, and the role `backup` cannot read it.
Names of cells prove nothing, since a spare fleet has the same.

**Cost.** An increment reads its chain from the storage, though not from the fleet, 16 files at a time, before it takes its cut. A fleet with no feed that has rewritten every key since a70e083e's last backup is refused there, and needs a new path.
