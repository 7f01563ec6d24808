# Independent tests of 8ccf7e51 and of the first fixes

Each was made by a model that had written none of the code, on real processes, on a machine that was short of CPU. Most causes were read, and not traced.

## The release

| Part | What ran | Found |
| --- | --- | --- |
| The core, with a record checked against the promises | 2.9 million calls in 11 runs under faults. Three runs were unsure about time limits. Timing, placement, loans, trusts and adoptions were not checked. | Nothing new in the records. Scripts showed recorded-1 to 4. |
| Clients and protocols | 119,504 Go, JSON and Redis calls under faults, with TLS, six failovers and five drains | clients-21 to 28 |
| The operator's tools | 113,157 transactions, 269 jobs, 29 failovers and two upgrades | operator-1 to 4 |

## The fixes

| Part | Caused by a fix | Older |
| --- | --- | --- |
| Request ids, scans, remote expiry and Redis loads | retries-1 to 5 | retries-6 and 7 |
| Trusts, lag, restores of backups, and salvages | copies-1 and 2 | copies-3 |
| Disks, roles and tokens | machines-1 to 5, and 7 | machines-6 |
| Replaced standbys and old disks. This test had only 12 minutes, and ran drains and failovers but no restore. | | |

So the fixes brought 13 bugs that their own tests had missed, each found within half an hour. The entries from 5001 on say what became of each.

The same reviews read the tests that the fixes changed. They found seven that had become less strict, and those were restored. Four changes stand with a caveat:

- The story of a drain beside a restored home would now pass a needless closure of that home.
- The rivals' seeds allow up to 65 s more for a leader.
- A log with a bad sector is no longer set aside, and no test with real processes shows that its node is then replaced.
- The test of a store with a bad sector restarts the node itself, so it does not show an unaided rebuild.

At 90b9de72, 68 of the 71 scripts for the known losses, wrong answers, faults of disks and security bugs showed their bug gone. The others are records-1, records-4 and leads-13.

## Leads that nobody has tried

- `bury` drops a standby without setting `AwaitsStandby`. `dropSlowest` resets `Trimmed`, so a backlog may reach twice its limit.
- A replaced standby may serve `--max-lag` reads as fresh after a failover. One remote read showed a version one above its watermark.
- After an overflow, a dropped write whose ttl has passed is in no salvage. The text form of a salvage escapes no tab or newline.
- Once, after a restore of a whole fleet to before a drain, and the return of the other cells' newer disks, a write to the restored home was in no salvage.
- A restore of a backup while a region is drained narrows a table's regions for good.
- A typed Redis load once got 961 unknown outcomes in a stall of 4 s.
- A token with a trailing carriage return gets errors that do not name the cause.
- A late `loan return`, `node remove`, `cell forget` or `cell failover` may act as the late `job stop` did.
