# What the fixes cost, at a rate that is held for a minute

We compared `9fe74d7`, which has none of the fixes from entry 700 on, with `e6af8a8`, which has them up to entry 2000. The later fixes change status and the streams between cells,
and this benchmark has one cell. Each commit ran three times, in turn, on a 32-core machine that ran nothing else. Three nodes shared 12 cores, and one blocking client had the other 20.

    go run -C bench . --systems cellstone --modes blocking --start-rate 90000 --probe 1s --duration 60s --faults kill,pause

| Figure | Before, in each run | After, in each run |
| --- | --- | --- |
| Writes a second, held for 60 s | 61,205; 87,112; 122,386 | 106,426; 109,314; 94,090 |
| Writes per core-second | 13,510; 11,531; 19,651 | 16,019; 17,109; 12,017 |
| p99, ms | 12.0; 16.6; 19.3 | 19.2; 19.2; 18.7 |
| Stall at a kill, ms | 11; 13; 14 | 14; 13; 10 |
| Stall at a pause, ms | 74; 75; 93 | 81; 83; 80 |

Every run passed its checks, and callers saw no error at a kill or a pause. Each run has one kill and one pause, at two thirds of its own rate.

The runs before the fixes differ twofold, and those after lie among them. So these runs show no cost, and we claim no gain. A cost of a tenth or a fifth could hide in that spread.
No run after the fixes reached the target of 120,000 writes a second, and one before them did.

The kill that stalled for 56 ms in [1600](1600-what-all-the-fixes-cost-at-the-top-rate.md) did not recur. [1890](1890-large-fleets-and-a-large-store.md) has costs that do show, in a large fleet.
