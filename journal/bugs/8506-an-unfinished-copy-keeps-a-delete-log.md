# An unfinished copy keeps a delete log

- Date: 2027-01-10. Status: fixed from protocol 15. It was `salvage-7100`.
- Repeat: `go test ./internal/lab/sim -run 'TestStoryANextStandby(Lists|Doubts)'`

On the disk of an unfinished copy, a delete that its stream had brought looked just like a row that had yet to come. [7100](7100-the-salvage-of-an-unfinished-copy.md) has the symptoms, and names this fix as the likely one.

An incoming copy's range now keeps a delete log from before its first shipment until its backfill ends (`Assign.Backfills`).
A salvage takes a missing key for a delete only if the backfill's exact place has passed it, or the log has it.

- A range whose backfill began before the upgrade was finalized opens no log, since a late one would pass for a whole one. It is judged by the old rule.
- The log is emptied if the range becomes a home, whose log promises more.
- It is never trimmed, so a stalled backfill stores each delete that its stream brings.

## What is left

`salvage-7101`. The salvage needs the last version from before the move. The old home could report it at the handover, and the new home could lift its clocks to it, so that it serves as a cut-off. That was not tried.
