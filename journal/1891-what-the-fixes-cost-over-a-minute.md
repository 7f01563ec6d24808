# What the fixes cost, at a rate that is held for a minute

We compared `9fe74d7`, which has none of the fixes from entry 700 on, with `e6af8a8`, which has them up to entry 2000. The later fixes change status, standbys and the streams between cells,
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

## Five times the capacity

The check of the promises saw one overloaded cell complete only 62% of its capacity, where the target is 85% ([1820](1820-a-check-of-the-promises-after-the-fourth-fixes.md)). So we ran that drill on the quiet machine too.

    cellstone drill overload --only five-times --cores 2

| Commit | Capacity that the drill found, writes/s | Share of it completed, % |
| --- | --- | --- |
| `9fe74d7`, on a first host | 48,568; 57,754; 52,316 | 90; **54**; **76** |
| `9fe74d7`, on a second host | 18,076; 31,397; 33,028 | 130; 90; **73** |
| `a54f9fe`, on the second host | 20,942; 27,863; 19,000 | 110; 103; 122 |
| `2e60468`, on a busy machine | 59,526 | **62** |
| A commit shortly before `f931ed2`, on a busy machine | 37,384 | **84** |

The miss is older than the fixes. On each quiet host it comes in the runs whose search found a high capacity, so the three passes at `a54f9fe` do not show that it is gone. It is open, as [review-1893](bugs/1893-an-overloaded-cell-completes-too-little.md).
On the second host, the cell completed 25,419, 28,767 and 24,151 writes a second during the surge before the fixes, and 23,221, 29,698 and 23,782 after them. Every one of these runs passed its checks of safety and recovery.

Nine more runs, at `3525c07`, `2e60468` and `f931ed2`, failed and gave no figure. In the six whose output we kept, the drill's tasks were denied permission to run the copy of the program that it puts in the temporary folder.
The folder's mode allowed that, and we did not find what forbade it. Setting `TMPDIR` to another folder was enough for the runs on the second host.
