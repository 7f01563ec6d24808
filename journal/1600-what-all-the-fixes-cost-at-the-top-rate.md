# What all the fixes cost at the top rate, and at a kill or a pause

We compared `9fe74d7`, which has none of the fixes from entry 700 on, with `92272d6`, which has them up to entry 1590. Each commit ran three times, in turn,
on a 32-core machine that ran nothing else. Three nodes shared 12 cores, and one blocking client had the other 20.

    go run -C bench . --systems cellstone --modes blocking --start-rate 90000 --probe 1s --duration 15s --faults kill,pause

| Figure | Before, in each run | After, in each run |
| --- | --- | --- |
| Writes a second, held for 15 s | 86,479; 98,228; 105,190 | 103,505; 122,351; 114,838 |
| Writes per core-second | 19,687; 16,814; 16,986 | 17,765; 22,653; 19,479 |
| p99, ms | 12.7; 16.0; 17.4 | 16.6; 17.4; 17.9 |
| Stall at a kill, ms | 13; 14; 16 | 16; 17; **56** |
| Stall at a pause, ms | 80; 80; 76 | 75; 80; 79 |

Every run passed its checks, and callers saw no error at a kill or a pause. The rates overlap, so these runs show no cost in throughput, and we claim no gain.

One kill stalled for 56 ms, which misses the target of 50. Each run has only one kill, at two thirds of its own rate, so three runs cannot tell whether the fixes
caused that. A rate is also easier to hold for 15 s than for the minute that [the published figures](../docs/reference/performance.md) use, so these do not replace them.
