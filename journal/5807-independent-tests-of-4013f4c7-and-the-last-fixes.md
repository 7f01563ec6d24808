# Independent tests of 4013f4c7 and of the last fixes

Each was made by a model that had written none of the code, on real processes and a machine that was short of CPU.

## 4013f4c7

| Part | What ran | Found |
| --- | --- | --- |
| The core, with a record checked against the promises | 687,000 calls with 28 promotions and 35 drains under a new checker, and 786,000 under the earlier one | No lost write. ledger-1 and 2, and by reading, [5808](bugs/5808-a-pull-hid-a-clock-from-a-write.md). |
| The clients and jobs, with TLS | 131,000 operations on counters through five interfaces, and 168 leases of tasks, with 7 failovers and 7 drains | No lost or doubled write. relay-1 to 5. |
| Upgrades, recovery and backups | 21 upgrades from 8ccf7e51, each followed by restores, trusts or salvages; 5 backups; 2 interrupted restores. The README's first command balanced its books in a fresh clone. | porter-1 |

## The fixes

| Part | Found |
| --- | --- |
| Tokens, Redis, relays and the adoption of jobs | probe-1 and 2, which were gaps in two fixes |
| Forgotten cells, salvages and the rescue of jobs | audit-1, an older bug that a fix had narrowed |
| The fixes of those, and the event loop | last-1 to 3, which those fixes had caused. Their own fixes were checked with the tester's scripts, and by nobody else. |

[5745](bugs/5745-an-incoming-copy-was-dropped-before-its-comparison.md), the syncs of the data folder, the wait of `node vouch`, the forecast and the trimming of tokens were only read.

The changed tests were reviewed too. The first allowance for a starved drill was weaker in three ways, and was corrected. Two tests of known bugs had been dropped, and a story had lost its late reports; all three are back.
Two tests of `cmd/cellstone` now run their large fleets without the race detector, which was judged acceptable.
A new form of `TestTheStatesOfJobsWhileACellIsDown` was looser, so the old one is back, with its sleep of 2 s. The random recoveries excuse every job of a span that an adoption moves, as they did before, and so cannot catch a bad move.

## Leads

- A cell that restarts while it is starved may run on a cell time that is up to 2 s early.
- A second `token revoke --job` may have no effect at a node that missed the first. One at a node whose disk hangs may never spread.
- 256 tasks with Redis connections may shut other tasks out of a node's gateway.
- A second `cell failover` of a returned cell says that nothing more was changed, although it has unblocked a span of jobs.
- One failback on a very busy machine timed out, and said that a healthy cell did not answer.
