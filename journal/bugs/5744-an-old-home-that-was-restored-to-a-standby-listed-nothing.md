# An old home that was restored to being a standby listed nothing

- Found by: `TestHastyOperatorSeeds`, on seeds 911536 and 911689 of 4013f4c7
- Test: `TestStoryASalvageListsTheRowsOfAnOldHomeThatWasRestoredToBeingTheStandby`

**How it showed.** A span moved, and its new home was failed over. That cell was restored to when it was still the standby, and the promoted home to an earlier time still.
After the adoption only the old home had some writes. Its salvage was empty, and `--forget` erased them.

**Cause.** The salvage was asked for everything. It read the rows up to the backlog's floor, and the backlog from there on. But a standby keeps no backlog, and its floor stays at the start of its epoch.

**Fix.** When everything is wanted, a range with no follower on record reads all its rows. It goes by its own state, so that holds for whichever disks it has.

**Cost.** None.
