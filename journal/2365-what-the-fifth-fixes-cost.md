# What the fifth set of fixes cost

We compared `73966f1` with `738eab5`, which has the fixes that touch every write: [1860](bugs/1860-a-lossy-link-stalls-the-majority-that-is-left.md), [1893](bugs/1893-an-overloaded-cell-completes-too-little.md),
[1901](bugs/1901-a-standby-missed-a-restore-that-was-undone.md), [1961](bugs/1961-a-former-learner-erases-the-last-copy-of-a-range.md) and [2100](bugs/2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md).
Each commit ran three times, in turn, on a 32-core machine that ran nothing else.

    go run -C bench . --systems cellstone --modes blocking --start-rate 90000 --probe 1s --duration 20s --faults kill,pause

| Figure | Before, in each run | After, in each run |
| --- | --- | --- |
| Writes a second, held for 20 s | 86,535; 112,891; 126,574 | 108,185; 91,595; 116,023 |
| Writes per core-second | 18,088; 17,006; 19,602 | 17,747; 15,981; 18,273 |
| p99, ms | 12.3; 16.9; 20.0 | 16.2; 16.5; 17.4 |
| Stall at a kill, ms | 14; 13; 32 | 17; 15; 15 |
| Stall at a pause, ms | 85; 83; 79 | 82; 73; 77 |

Every run passed its checks of the data, and callers saw no error at a kill or a pause. The median rate is 4% lower, and the median for each core 2% lower. Both are well within the spread of the runs, so a cost of a tenth could hide there.
One run before the fixes reached the target of 120,000 writes a second, and none after them did.

The benchmark has one cell, so it does not measure the larger entries of a range that has had standbys, or the changes to streams.
