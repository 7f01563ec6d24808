# An intact standby of jobs seemed older than its home

**Bug:** last-3, caused by [the fix of audit-1](5746-jobs-moved-to-an-older-standby.md), and found by an independent test of that fix.

**How it showed.** A cell was added, and later one cell was restored. Its jobs stayed closed until `cell adopt`, although their standby was intact and status said that they needed no command.

**Cause.** That fix compares the date of the last change in the two copies. A new cell splits the spans, and each half inherits the date of the last change to either. A standby that was backfilled afterward had only the dates of its own rows.

**Fix.** For the table of jobs, every page and entry passes the home's date on to the copy. The two are then equal unless one lacks a change.

Giving the copy the time of its backfill would have needed no change to what is sent. But after a planned move, the old home would then have seemed older than the new one.

**Test.** `TestStoryJobsMoveToAStandbyThatWasBackfilledAfterASplit`, which failed before on all three seeds that were tried.

**Cost.** About 10 bytes in each shipment of jobs. Those of users' tables are unchanged.
