# An import gives way to checkout

- Date: 2027-01-08. Status: current. It follows [3230](3230-listing-a-whole-table.md).
- Winners: `ae5a1abf`, `1cda5606`, `84bf670b` and `a428e2f5`. The fixed window is in the parent of `1cda5606`.
- Repeat: `go test -tags e2e ./internal/lab/workload/callers -bench Transfer -benchtime 1x -rows 1000000 -rate 60000`, on 24 cores

## The problem
What an import costs checkout had not been measured. On a small cell it tripled checkout's median, although its writes were batch work, and then the import itself failed as `overloaded`.
It always kept 8 MiB under way, and the first refusal that the client passed on ended it.

## The decision
The window now follows the delay of the writes, and refused rows are sent again. The check of a JSON Lines file runs on up to eight cores, and no round waits for an export's page to be read ahead.

Delay cannot tell a cell that the import alone has filled from one that also sells. So this trades the import's speed against checkout's latency. A node could tell, and should limit batch work in each round. That was not built.

## Results
Each is one run. Checkout's figures are its median and p99 in ms, and it saw no error in any.

| | Import, rows/s | Export | Checkout alone | Beside an export | Beside an import |
| --- | --- | --- | --- | --- | --- |
| Two cores of a busy machine, 20,000 writes/s: the fixed window | 102,000 | 240,000 | 10.9; 219 | 12.3; 74 | 28.5; 253 |
| The same, allowing 8 ms of delay | 72,000 | 239,000 | 9.7; 23 | 13.1; 305 | 11.6; 47 |
| 12 quiet cores, 60,000 writes/s: allowing 8 ms | 132,000 | 241,000 | 8.4; 15.7 | 9.7; 22.4 | 10.3; 22.9 |

## The wrong guess
We first allowed 8 ms, which had been the longest tick. The tick had grown to 10 ms, so the window took it for a queue. In one run it stayed near its minimum, at 40,000 rows a second.
