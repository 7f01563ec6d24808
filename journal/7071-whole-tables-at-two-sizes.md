# Whole tables and inventories, at two sizes

- Repeat: `go test -tags e2e ./internal/lab/workload/callers -run - -bench 'Rows|Carts|Transfer|BesideBackups' -benchtime 1x -rows 2000000 -rate 30000`
- Loser: larger pages for backups are in `f08a3902`, which `8eb93c0d` reverts.

## The problem

Nobody had timed all that reads or writes a whole table, through each interface. We looked for a cost that grows faster than its input, and for one far above its neighbors'.

Three nodes had 16 cores, and the caller 16 more. Rows are new in each run, average about 230 bytes, and half belong to customers of very uneven sizes. Rate limits were lifted. The API's listings and the restored copies are checked against a digest of what was written, and the commands' listings are counted.
Redis has only the placing of carts.

## The survey

Each figure is from one run, in thousands of rows a second, before the change below.

| Rows | 200,000 | 2,000,000 |
| --- | --- | --- |
| Import | 106 | 111 |
| Scan in Go | 59 | 71 |
| Feed in Go | 371 | 301 |
| A feed's first scan in Go | 269 | 233 |
| Scan: gRPC; JSON; the command | 135; 58; 110 | |
| Feed: gRPC; JSON; the command | 190; 46; 195 | |
| Export | 507 | |
| Backup; an increment of a tenth; restore | 62; 20; 35 | |

| Carts | 30,000 | 300,000 |
| --- | --- | --- |
| Import of as many items | 28 | 28 |
| Placed by 256 callers: Go; Redis; gRPC; JSON | 4.4; 7.3; 5.6; 9.1 | 9.7; 11.9; 4.8; 11.8 |
| Listed: Go; gRPC; JSON; the command | 85; 56; 25; 38 | 81; 53; 24; 32 |
| Feed; first scan | 197; 108 | 134; 89 |
| Check | 62 | 60 |
| Backup; restore | 20; 8.9 | 37; none |

The empty cells are our mistake: we gave each series 130 s, which was too little. So we ran the rows at 100,000 and 1,000,000 on four cores of a busy machine, where only the ratios mean anything.
No rate fell by half, and the largest fall was the first scan's, by 47%. We did not profile that, but a table that has left its write buffers costs more to read.

So nothing that we timed grows much faster than its input. The callers of JSON spend much of their time in Go's own decoder, by our guess. gRPC's carts share one connection.

## What each change gains

These are at 400,000 rows, with old and new in turn.

| Change | Step | Before | After | Nodes' µs a row, before | After |
| --- | --- | --- | --- | --- | --- |
| **`ScanAll` asks for 1,000 keys after its first 100** | Scan in Go | 79; 82; 82 | 179; 222; 208 | 19; 15; 15 | 9.6; 8.6; 8.4 |
| A backup's pages have 256 KiB, and not 64 | Backup | 126; 124; 121 | 171; 121; 167 | 10; 11; 12 | 5.6; 5.6; 6.8 |
| The same | Restore | 65; 77; 70 | 107; 76; 109 | 47; 43; 37 | 33; 35; 32 |

A page costs the nodes about a millisecond however small it is, so the scan's default of 100 keys was the worst of the readers. The first page stays small, for a caller who stops early.

We reverted the larger pages. One run in three gained nothing, and a backup already reaches about its default `--rate` of 32 MiB/s. Each step of a restore beside live data would hold its node four times as long, which we had no time to measure.
A range's pages go one at a time, so reading and loading several parts of a large range at once is the better next step.

## Beside checkout

Checkout offered 30,000 writes a second for 8 s. The limit is a rise of 10% in p99.

| Beside it | Median, ms | p99, ms | |
| --- | --- | --- | --- |
| Nothing; an export at 235,000 rows/s; an import | 9.3; 12.6; 16.8 | 39; 36; 43 | The host withheld cores, so these p99s show nothing. |
| Nothing; incremental backups, each right after the last | 7.7; 8.4 | 21.6; 21.5 | |
| The same again, on the same cell | 6.0; 8.1 | 14; 158 | We did not find the cause. |

So the limit is not shown to hold for an export, and incremental backups missed it in one run of two.
