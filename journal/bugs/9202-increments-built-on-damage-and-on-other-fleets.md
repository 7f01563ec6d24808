# Increments built on damage, and on another fleet's backups (review-8615, user-1, oper-81)

**Found by** an independent test of the backups' fixes, and a test of the manual.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a bit was flipped in a large chain, increments exited 0 and could not be restored. | Each read 256 MiB of it. | Each reads all that it builds on. `--reread` limits that, and the command then says what it has not checked. | `TestTheNextBackupFindsDamageAnywhereInALargeOne` |
| A second fleet added to a chain of a70e083e that had no feed, and the restore had its tables. | Such a chain names no fleet, and nothing else was compared. | The fleet's event log must have the last backup, unless a feed knows its cursor. | `TestAChainThatNamesNoFleetIsTakenOnlyOnEvidence` |
| Such a chain refused its own fleet, once a file was missing or the table with the feed was dropped (oper-81). | No feed had been asked, and that counted as a denial. | The same. | The same |

A bucket's own checksums would spare the read, but they were computed when the object was stored, and a folder has none.

For the owner I first looked for a row with the same key and version in both backups, because I had guessed that the role `backup` could not read events. That refused a fleet which had rewritten or dropped all its keys.
Names of cells prove nothing, since a spare fleet has the same.

**Cost.** An increment reads its chain from the storage, though not from the fleet, 16 files at a time, before it takes its cut. A fleet with no feed that has had 5,000 events since a70e083e's last backup needs a new path.
