# Work that is kept in the history

The commits from the base `20b25bea` to the tip `1a28eacd` are in the history, but not in this tree. They build, and each part passed its own tests, but they have never been through the full suite together.

To go on, make a branch at that tip, cherry-pick the later commits of `main` onto it, and land that whole tree. Git thinks that it is merged already.

| Part | Entries at the tip | State |
| --- | --- | --- |
| Keepers | 6301 | Three more losses are fixed, and there is a drill. Still gated. A cell that restarts while its keeper's cell is failed over leaves its shard needing a repair. 1,000 seeds are owed. |
| `cell policy --not-restored` | 6340, 6341 | Keys are served 12 s after a power cut. The model refutes a rejoin after a crash on the same boot. |
| Own ids in sorted runs | 6500 | 26,300 to 29,100 writes per core-second at 120,000/s, from 19,000 to 22,600. Two runs with dated ids refused calls, for no known reason. |
| The benchmark, pacing, splits and the sweep | 6510 to 6513 | p99 is under 10 ms at 60,000/s. |
| Streams and the feed | 6520 to 6522 | A receiver catches up at 22 to 36 MB/s, and a far consumer reads 42. |
| Preemption, teams, releases, scaling and schedules | 6600 to 6604 | Lightly tested, with no drill. |

None has had an independent test. These changed tests need a second reader, since each now accepts more: `receipts_test.go`, the scene `keeper-dies`, `feedRun.finish` and `TestNoGapIsHiddenByASegmentThatIsHalfStored`.
