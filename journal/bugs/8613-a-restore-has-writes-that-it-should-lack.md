# A restore has writes that it should lack (shown-8, ops-4)

**Found by** independent tests of the known limits and of the operator's tools.

**shown-8.** A backup of a table with no feed held a write that a failover then dropped, and a restore brought it back. Only a feed's notices marked a backup.
To refuse every backup before a failover, as the report suggested, would refuse the one that is needed most, which its standby nearly always had whole. So each file records its loss epoch, and whether its standby had the cut.
Only one that was unconfirmed until a failover is refused, and the error says how to have it anyway. It costs one more step for each range, and up to 0.4 s for a standby that is behind, or 3 s for a silent home.
A first wait of 2 s gave the stream time to deliver the script's write, so that script had no scene. The test is `TestACopyThatAFailoverMayHaveCutIntoIsRefusedOnceALaterBackupShowsThat`.

**ops-4.** A lone cell's backup was mixed into shared tables that had keys. A range searches the tables' names as if they were sorted, and now they are. The test is `TestTheSearchForKeysNamesSharedTablesInOrder`.
