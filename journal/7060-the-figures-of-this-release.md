# The figures of this release

- Date: 2027-01-10. Status: current. It changes no product code.
- Repeat: `scripts/figures ROW`, with the rows below

## The problem
The page on performance had the results of a dozen commits, mostly from runs of 8 to 20 s with 200,000 items. None was of the final code. We measured `c88ff560` in the 40 minutes that were left.
Three small fixes followed it, to the feed's dates, to forgetting a cell, and to finding the directory's leader.

Four machines of one kind were used: 32 virtual AMD EPYC cores, with nothing else on them. Syncs were real, and every run that finished had only right answers. *Withheld* is the host's share of a server's time.

## The targets

| Case | Target | Result |
| --- | --- | --- |
| 3 nodes, own ids: held; per core-second | 200,000; 45,000 | **Missed by 40%:** 120,000 was held in two runs of three. **Missed by 44%** at that rate, and by 27% at 200,000. |
| Dated ids | 250,000; 60,000 | **Missed by over 40%:** 150,000 was not held. **Missed by 35%** at 250,000. |
| 30 nodes | 300,000; 40,000 | **Missed:** 150,000 was within the limits for 25 s, and 300,000 overloaded them. **Missed by 37%.** |
| Two cells, with TLS and streams | 150,000; 28,000; lag 500 ms | **Not held,** by 7 ms. **Missed by 38%.** Lag met. |
| One receiver catches up | 60 MB/s | **Missed by half** |
| p99 at 60,000 | 12 ms | Met in all three runs, with dated ids |
| Stalls on 3 nodes: kill; pause; split | 30; 90; 30 ms | **Missed by 13 and 24 ms** in the quiet run, and by far more in the others. Splits met, once. |
| Stalls on 30 nodes | The same | Kills and pauses met, in 2 tries each of the 20 required. Splits not run. |
| Data ten times the memory | Half the top rate, held | **Missed by 3 ms** |
| Five times the rate | 85% in five runs; other tables 95% | Met in one run, against a capacity that was given and not searched for. Other tables not run. |
| gRPC and JSON | 200 µs | **Missed by 78 and 39%** |
| A distant consumer | 30 MB/s | Met |
| Expiries | 2 s | Not run here. [7070](7070-a-schedule-of-expiries.md) missed it in two runs of three. |

No rate was searched for, and no profile was taken. [6870](6870-rows-in-a-flat-table.md) has the latest one.

## Every run of checkout

| Code | Row | Seconds | Per core-second | p50, ms | p99, ms | Longest stall, ms | Errors | Withheld, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c88ff560` | `async@60000` | 60 | 26,236; 24,240; 24,646 | 5.3; 5.7; 5.5 | 10.2; 11.0; 10.3 | 26; 12; 23 | 0 | 0 |
| `8defe093`, in turn with it | The same | 60 | 13,927; 14,676; 14,881 | 4.4; 4.4; 4.3 | 9.5; 7.4; 7.4 | 30; 25; 27 | 0 | 0 |
| `46362f0` | 60,000 | 60 | 7,155; 7,229; 7,294 | 5.8; 4.9; 4.8 | 14.8; 13.3; 14.3 | | 0 | Under 1 |
| Redis, in turn with it | 38,000 | 60 | 24,970; 25,459; 25,981 | 5.1; 5.1; 3.9 | 39.4; 14.3; 9.1 | | | Under 1 |
| etcd | 9,000 | 60 | 2,325; 2,373; 2,315 | 4.0; 6.5; 6.0 | 12.2; 16.5; 15.6 | | 0 | Under 1, of all cores |
| `c88ff560` | `own@120000` | 60 | 25,641; 25,003; 24,874 | 8.5; 8.6; 10.3 | 17.3; 19.5; 23.7 | 28; 125; 57 | 0 | 0.1; 0.5; 3.2 |
| | `own@200000` | 25 | 32,981 | 10.3 | 25.2 | 26 | 0 | 0.1 |
| | `dated@150000` | 60 | 28,998 | 8.1 | 90.1 | 100 | 0 | 0 |
| | `dated@250000` | 25 | 39,089 | 10.7 | 31.6 | 45 | 0 | 0 |
| | `thirty@150000` | 25 | 25,102 | 8.3 | 14.9 | 25 | 0 | 0 |
| | `thirty@300000` | 15 | 25,161 | 26.1 | 2,343 | 2,442 | 38,491 | 0 |
| | `streams@150000` | 15 | 17,491 | 9.9 | 27.0 | 92 | 0 | 0 |
| | `splits@110000` | 30 | 34,837 | 6.8 | 12.9 | 29 | 0 | 0 |
| | `--case big`, 60,000 | 60 | 12,021 | 11.1 | 23.0 | 29 | 0 | 0 |
| `dc53c82c`, as a rehearsal | Own ids, 150,000 | 30 | 26,059 | 28.8 | 647 | 99 | 87,412 | 16 |
| | Dated ids, 180,000 | 30 | 32,138 | 55.3 | 6,193 | 879 | 1,873,390 | 22 |
| | 30 nodes, 150,000 | 15 | 17,226 | 25.9 | 215 | 324 | 0 | 23 |
| | Two cells, 100,000 | 15 | 11,459 | 16.5 | 118 | 167 | 0 | 10 |

The rehearsal also began two drills and a sale of carts, which our time limits stopped before their checks.

## Every stall

| Row | Kills, ms | Pauses, ms | Worst on return, ms | Errors at kills, and pauses | Withheld, % of all cores |
| --- | --- | --- | --- | --- | --- |
| `stalls@80000` | 53, 26, 38 | 168, 98, 100 | 130 | 0, and 1,610,334 | 1.2 |
| | 37, 25, 43 | 114, 102, 94 | 44 | 0 | 0 |
| | 237, 511, 224 | 1,464, 202, 1,530 | 153 | 3,109,218, and 3,534,576 | 19 |
| `stalls-30@80000` | 26, 30 | 74, 82 | 56 | 0 | 0 |

All four drills passed their checks. The other rows' single results are on [the page](../docs/reference/performance.md#rates-and-costs). Under `five-times@55000` the largest node held 501 MiB.
`catch-up` copied 187,895 writes a second, of 160 bytes each. A durable cart cost the servers 440, 509 and 664 µs, and the host withheld 8% of all cores in the third run.

## What surprised us, and was not traced
- **A write at 60,000 a second costs more than the page said:** 25,000 per core-second, where [6100](6100-one-product-again.md#what-it-costs) had 32,000 to 37,000 and a p99 of 12 to 15 ms. [Shorter ticks](6511-pacing-by-need.md) would do that, and so would five times the items and three times the length. The two commits did not take turns.
- **Short runs flatter.** Dated ids had a p99 of 32 ms at 250,000 for 25 s, and 90 ms at 150,000 for 60 s, when one write took 1.4 s. The host was quiet.
- **One run of pauses failed 1.6 million calls although little was withheld on average.** We kept no logs, so we cannot say whether the host, the load's client or the cell was the cause.
  - The drill counts each call whose first attempt failed, even if a retry succeeded. Its callers block, and retry after a fixed pause. We do not know how many of these calls failed for good.
  - We tried to repeat it with `--only pause --rounds 6`, three times each on `c88ff560` and `9643311f`. **That gave no count of errors:** we allowed 90 s a run, six rounds need longer, and an interrupted drill writes no report and gives no verdict. Our search of the nodes' logs printed no warning, but we had not tested that search.
  - Each run finished four rounds. One round, on `c88ff560`, took 28 s where the others took about 17. We do not know why.
  - In averages of 3 s over the first 78 s of each run, the host withheld at most 1% of all cores. The load used at most 5 cores, and everything else at most 4, where the nodes had 12.
- gRPC and JSON cost more than the 228 to 275 µs of [4470](4470-the-targets-for-a-writes-cost.md). Those runs had four cores, and these had all 32.
- A durable cart's p99 was 352 ms in a run with nothing withheld.
