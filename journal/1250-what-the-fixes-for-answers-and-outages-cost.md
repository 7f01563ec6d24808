# What the fixes for wrong answers, security and outages cost in steady operation

We compared `cf080dd` with `e1a4c99`, which adds the fixes of entries 1000 to 1162 but not those that came from the later reviews. Each commit ran three times,
in turn, on a 32-core machine that ran nothing else. The nodes had 18 cores, and the client 14.

    cellstone dev up --cells N --nodes 3 --batch 0 --detach
    cellstone bench checkout --json --items 100000 --duration 15s LOAD

| Cells | Load | Figure | Before, in each run | After, in each run |
| --- | --- | --- | --- | --- |
| 1 | `--rate 30000` | Writes per core-second | 10,232; 11,212; 10,755 | 10,686; 10,598; 11,439 |
| 1 | `--rate 30000` | p99, ms | 7.3; 6.3; 6.8 | 6.7; 6.8; 6.2 |
| 1 | `--clients 2000` | Writes a second | 53,594; 52,980; 51,865 | 52,014; 65,593; 64,380 |
| 1 | `--clients 2000` | Writes per core-second | 5,735; 6,245; 5,938 | 5,629; 6,599; 6,374 |
| 1 | `--clients 2000` | p99, ms | 58.9; 56.1; 56.1 | 77.3; 53.0; 52.5 |
| 3 | `--rate 30000` | Writes per core-second | 3,462; 2,981; 3,214 | 3,253; 3,206; 3,282 |
| 3 | `--rate 30000` | p99, ms | 17.5; 13.2; 20.6 | 17.3; 18.9; 17.5 |

No run had an error, and each passed its checks. In every row the two ranges overlap, so these runs show no cost. We claim no gain either.

This does not measure the stalls at a kill or a pause, a store that is larger than memory, the Redis protocol, gRPC, or the writes of tasks, each of which now takes one more round trip.
The costs in availability are in each bug's entry.
