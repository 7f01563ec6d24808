# What all the fixes cost in the end

We compared `9fe74d7`, which has none of the fixes from entry 700 on, with `a661ca9f`. That has every fix that touches an ordinary read or write, [2520](bugs/2520-a-restored-home-with-no-standby-is-not-fenced.md) and
[2540](bugs/2540-a-learner-erases-later-writes-if-the-clocks-went-back.md) included. The later fixes concern restores, trusts, failovers, full disks and planned stops, and were not measured.
Each commit ran three times, in turn, on a 32-core machine that ran nothing else. Three nodes shared 12 cores, and one blocking client had the other 20.

    go run -C bench . --systems cellstone --modes blocking --start-rate 90000 --probe 1s --duration 60s --faults kill,pause

| Figure | Before, in each run | After, in each run |
| --- | --- | --- |
| Writes a second, held for 60 s | 86,522; 53,360; 78,307 | 82,598; 94,055; 88,559 |
| Writes per core-second | 17,006; 8,690; 11,311 | 11,041; 11,986; 11,730 |
| p99, ms | 13.4; 12.1; 15.0 | 15.1; 18.9; 18.0 |
| Stall at a kill, ms | 12; 11; 11 | 15; 16; 12 |
| Stall at a pause, ms | 79; 73; 77 | 73; 77; 78 |

Every run passed its checks of the data, and callers saw no error at a kill or a pause. No run reached the target of 120,000 writes a second.

The runs before the fixes differ so much that we claim neither a cost nor a gain in throughput. In the slowest, the host kept the machine's processors waiting for 38 s in all.
The stall at a kill is a few milliseconds longer, at rates that were higher too. Both commits were slower than in [1891](1891-what-the-fixes-cost-over-a-minute.md), so the two entries cannot be compared with each other.

The benchmark has one cell and no jobs. Each fix's entry says what it costs in a fleet. The entries from 2600 on raised the wire protocol to version 11, the data folder to 6 and the directory's row to 6.
