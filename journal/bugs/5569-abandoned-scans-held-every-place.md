# Abandoned scans held every place

- Bug: wire-3, caused by the fix for ledger-3
- Found by: an independent test of the clients
- Test: `TestAbandonedScansHoldUpNoOther`

After a hundred scans past deleted keys by the released Go client, or scans that timed out, other scans of an idle range were refused as `overloaded` for 10 s.

A range remembers how far 64 scans have come, and kept each place until the same scan returned. The released client goes on after the key that was reached instead, and a scan that timed out never returns.

A place is now given up when a scan starts just after its end, or after half a second. The client also pauses for 5 ms after each round that made no progress, so that its 200 such rounds outlast that.

**Cost.** Over 64 scans of one range whose round trips take more than half a second can push each other out.
