# An adoption left spans closed (checked-1)

**Found by** an independent check of the clients' record under restores. With one of a restored cell's two standbys down, `cell adopt` exited 0, and half of the cell stayed closed.

**Cause.** The check for a standby that has yet to compare ran only if there was nothing to adopt. And `serving` looked only at the adopted spans.

**Fix.** `serving` needs the home's word that every one of its spans is open. Otherwise the command exits 4, and names a span and the cell that it waits for.

We first refused the whole adoption. `TestStoryAnOldHomeThatNeverPulledKeepsWhatTheNewHomeHasLost` then failed: one cut link kept every span closed, even those that were known to be behind.

**Test.** `TestAnAdoptedCellIsNotServingWhileAStandbyHasYetToCompare`.

**Cost.** None.
