# A home trusted a shared value that its standby had dropped

- Bug: books-3
- Found by: an independent test of [5412](5412-a-standby-dropped-a-shared-value-early.md)
- Test: `TestAStandbyIsSentASharedValueAgainAfterAQuietTime`

After a move, the repeat of a failed condition got `request_id_reused`, although it was seconds old. Nothing was applied twice.

A home with few records does not turn its slots while it is idle. So it still took a value for stored after any length of time, and shipped only its hash. The standby's slots had turned, and it had dropped the value.

A home now stores the value again once a tenth of the retry window has passed.

**What remains.** A standby can still lack the value if the stream stops between the value and a later record, for over nine tenths of the window. That record is by then in the last tenth of its own.

**Cost.** A large value on which conditions keep failing is stored once a minute, where it was once in five.
