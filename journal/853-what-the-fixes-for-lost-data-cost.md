# What the fixes for lost data cost in steady operation

We compared `9fe74d7` with `52b4dd0`, which has the fixes of entries 700 to 852 but not those that came from their reviews. Each commit ran three times,
in turn, on a 32-core machine that ran nothing else. The nodes had 18 cores, and the client 14.

    cellstone dev up --cells N --nodes 3 --batch 0 --detach
    cellstone bench checkout --json --items 100000 --rate 30000 --duration 20s

| Cells | Figure | Before, in each run | After, in each run |
| --- | --- | --- | --- |
| 1 | Writes per core-second | 10,988; 11,999; 12,258 | 12,334; 12,294; 12,572 |
| 1 | p99, ms | 6.9; 6.0; 6.0 | 5.9; 5.8; 5.9 |
| 3 | Writes per core-second | 3,258; 3,556; 3,290 | 3,266; 3,370; 3,231 |
| 3 | p99, ms | 18.2; 16.2; 16.6 | 16.3; 17.4; 14.9 |

Every run held the rate, had no error, and passed its checks. At this rate the fixes have no cost that three runs can show. We claim no gain either.

This does not measure the top rate, the stalls at a kill or a pause, remote reads (which now make one more read inside their cell), the Redis protocol, or the start of a task.
The costs in availability are in each bug's entry. The largest is that a range whose nodes restart together now waits for the metadata range.
