# A standby dropped a shared value early

**Bug:** ledger-1, found by an independent test of the core. [The fix for records-10](5011-records-that-filled-the-disk.md) caused it.

After a move, the repeat of a failed condition on a large value got `request_id_reused` inside the retry window. Nothing was applied twice.

A home stores such a value once in each of its slots, and later records have only its hash. A standby's slots turn at other times, so it could drop the value up to half a window before the last of those records.

A follower now stores the value again in its own newest slot when a record refers to it (`renewShared`). `TestAStandbyKeepsALargeValueForAsLongAsTheRecordsThatShareIt` shows it.

- Our first test passed without the fix, because it let time pass in steps that were too short for its rig.
- Our first fix skipped lasting records. But an abridged answer is short enough to be stored only as one of those.
- Storing the value more often at home, with a longer ring, would have kept every retry record for longer.

**Cost.** A follower parses the retry records that it is sent. It may store a shared value twice in one slot.
