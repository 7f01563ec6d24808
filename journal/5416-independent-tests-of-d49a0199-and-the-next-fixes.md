# Independent tests of d49a0199 and of the next fixes

Each was made by a model that had written none of the code, on real processes. The machine was very short of CPU, so no test could judge time limits. Most causes were read, and not traced.

## d49a0199

| Part | What ran | Found |
| --- | --- | --- |
| The core, with a record checked against the promises | 1.7 million calls in ten runs, of which seven were unsure about time limits, and 45,000 transactions under a second checker | Nothing in the records. Scripts showed ledger-1 to 4. |
| Jobs and security | 146 jobs, services and loans, under faults and seven failovers | tasks-1 to 6 |
| Restores and recovery | 74 random rounds of recovery, and 12 power cuts | Nothing in those. Scripts showed restores-1 to 5. |

## The fixes

| Part | Caused by a fix |
| --- | --- |
| Dark racks, planned stops, and splits over a backlog | seals-1 to 3 |
| Marks, and stopped cells | cold-1 to 5 |
| Slow clients, and jobs | patience-1 and 2 |
| Leases, and returned standbys | grants-1; and grants-2 was made worse |

Only read, and not run: the fixes for callers of status, joint configurations, loans, Redis, narrow links, signers, the salvage's cut-off, ledger-1, 3 and 4, and seals-2 and 3.
No test has read the second fix for stories-2, or those for cold-4, cold-5 and grants-1.

The same reviews read the tests that the fixes changed, and found no weaker assertion. These changes cover less than before:

- 24 stories hold the directory's marks back, so they now test only restores that no mark shows. One does so in its power cuts too, where it need not.
- The tests that replace records-9's scripts need `--stopped`.
- The story of exhausted disks failed on seed 1, because the disks filled while its job was being submitted, and each repeat added an entry. It now waits for the acceptance.
- The scripts of fixed bugs were deleted with their marks. Their regression tests are mostly stories and Go tests, without real processes.

## Tests that failed once

- The drill `reshape`, with seed 1011328543, never recovered from an overload in its scene `drain`. Its stores fell behind just as other builds and fleets started on the same machine, and it passed in a later run. We did not trace it further.
- Two new tests in `colddirectory_test.go` have not had their ten runs under the race detector. On two cores of that crowded machine, their fleets did not start within five minutes.

## What the fixes cost a write

The method is that of [5009](5009-what-the-first-fixes-cost-a-write.md), with two cells.

| Median (range) | d49a0199 | ff4db703 |
| --- | --- | --- |
| Writes per core-second | 7,648 (7,462 to 7,751) | 7,803 (7,481 to 7,922) |
| p99.9 in ms | 45.1 (40.4 to 51.7) | 43.3 (40.4 to 49.7) |

## Leads that nobody has tried

- A delayed `job run`, repeated without its request id, once restarted a stopped service.
- A dead node's count of strangers never clears, so a loan may stay `returning`. `token revoke` at a hung disk blocks before it tells other nodes.
- Six repeats with `wait_remote` were answered ok while they stated no standby. The lag is probably filled in before the wait.
- With a round trip of 2.4 s, the lag grew by a second each second during a load of items, and `bench checkout` could not start.
- A full disk cannot take `seal.json`, and may lose the mark of a damaged log. While a new range is refilled, status wrongly advises `node trust`.
- A mark may close a frozen span in the middle of a move.
- In the drill `cell-jobs`, on four starved cores, a failback once took 120 s.
