# Independent tests of 155ceeb7 and of the next fixes

Each was made by a model that had written none of the code, on real processes and a machine that was short of CPU.

## 155ceeb7

| Part | What ran | Found |
| --- | --- | --- |
| The core, with a record checked against the promises | 1.59 million calls, 311 faults and 33 failovers in 11 runs. Seven passed, two were unsure about time limits, and two were flagged for what seemed faults of the harness. | No lost write. Scripts showed books-1 to 3. |
| The clients | 180,000 confirmed adds through both Go clients, JSON, gRPC and Redis libraries, and 23,060 commands compared with Redis | No wrong answer. Scripts showed wire-1 to 3. |
| Upgrades and backups | 22 random upgrades from both releases, 11 backups and 7 restores, under faults | vault-1 and 2 |

## The fixes

| Part | Caused by a fix |
| --- | --- |
| Tokens, jobs, status and backups | badges-1 to 4. The last lost jobs, so the fix of grants-2 was undone. |
| Disks and salvage | platter-1 was made worse |
| Recovery, standbys and Redis | spare-1 and 3; spare-2 is badges-4 |

These were only read, or not looked at: the fixes of tasks-3, review-1780, review-2751, hasty-2, cold-3, books-1 to 3, wire-3 and public-8; the console; the systemd unit; and 5530, 5612 and 5613.

A test of 5611 ran 196 drains and failbacks beside kills and restores. None hung or reported a false loss. It did not reach that bug's own scene, and read back only samples.

The changed tests were reviewed too. `TestStoryAReplacedCopyServesNoReadsThoughItsCellHasNotHeard` is slightly weaker, because its last read is no longer made under load. The one that was loosened for grants-2 was restored.

## Leads

- 2,000 scans at once behind 99,999 deleted keys finished only 6 in 10 s.
- `node vouch` just after a restart twice answered `not_joined`, and suggested `cell init`.
- After a step of a whole cell's clocks, a backfill may prefer the short record of an id to the whole one.
- A table from before the upgrade, with a lag limit and no possible standby, still takes writes.
- `node wait NODE` takes 2 s beside a silent cell, since it looks for a namesake.
- A forgotten cell that returned took 15 s to exit. `cell forget`, sent to that cell's own node, once left its event as `started`.
- A failover to a kept standby does not say that jobs accepted since must be submitted again, and its dry run still says "no standby to promote".
- A node forgets its old store after one copy from it, makes that copy while it starts, and does not sync the folder after `saveUnreadable`.
- Behind a narrow link, a lost task ran again after 31 to 32 s.
- `TestBackupsGoBetweenACellAndAFleet` fails with the race detector on two cores, where its 18 nodes starve the directory. It does so at 155ceeb7 too.
- A freeze just after a range has counted its reopening may set `FrozenCold` again, which would put one move off.
- A failover that status advised after a restore was once refused with `standby_unreachable`, and worked when repeated.
