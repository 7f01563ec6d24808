# Scans pushed out each other's progress

**Bug:** ledger-3, found by an independent test of the core. The fix for retries-5 left it.

150 scans behind 40,000 deleted keys took 56 s together, and 86 were refused. A range remembers how far 64 such scans have come, and forgot the oldest to make room. With more than 64 in turn, each was forgotten before it came back.

A range now forgets only a scan that has ended, or that has not been repeated for 10 s. The others wait their turn. The same load then took 1.1 s. `TestManyScansPastExpiredKeysAllEnd` shows it.

**Left.** Each try of `Table.Scan` has its own default timeout, so a scan with no deadline can take longer than 10 s.
