# A restored home with no follower to ask served its old disks

**Found by** independent tests of the faults that the project's records admit (records-1, records-4), and of earlier leads (leads-13).

**How it showed.** A cell was restored from old disks, and answered with a value that it had since replaced. In records-4 its span had no standby.
In leads-13 it had been promoted, and the old home forgotten. In records-1 its standby was down, and failing that over opened the home, which had
also lost four accepted jobs.

**Cause.** A cold home compared itself only with its followers. The directory had heard from the cell every second, and kept nothing of its writes.

**Fix.** The marks of [5204](5204-marks-in-the-directory.md), with some changes.

- A range stores the highest version that it has written or deleted. Its answer to an `Assign` carries that, and like any answer is released only once it has committed.
- The span manager keeps the answers as marks, and stores them in a row of the directory's. A new span manager gets that row with its first renewal.
- Every `Assign` carries the marks back. A range that is below one stores that, and is closed for the rest of its epoch. It hands nothing over in a move or a backfill.
- The directory adopts no span unasked in a cell with such a range, and none whose home has yet to get its marks. The failover names the cell, and `cell adopt` opens it.

| 5204 planned | Built | Why |
| --- | --- | --- |
| The directory merges marks, and clears them at four kinds of event. | It only stores them. Each mark names its copy, its epoch and its range's trust epoch. | Every event that accepts a loss begins a new one of those, so nothing can forget to clear a mark. |
| A failover takes the standby's marks. | The new home reports its own. | Until then the old home's copy shows a restore. It also settles leads-13 with no new field in the map. |
| Marks every 5 s | Every second, and less often beyond 500 ranges | The restore of records-1 follows its last write by only a few seconds. |
| Merged marks take the lower version. | The latest are never merged. | One write to an idle table would otherwise vanish among its neighbors. |
| A range sets `Incomplete`. | It has a flag of its own. | The directory takes `Incomplete` for a lost promotion. It would adopt jobs that a standby can rescue. |
| Only cold ranges check. | All do. | A home that opened while the directory was down would otherwise close at some later power cut. |

A cold cell at first waited 2 s for its marks, and `TestStoryEverySpanTakesWritesSoonAfterAPowerCut` failed with the directory down. Now other cells say whether they
hear the directory, and the wait is long only if they do.

The first version refused `cell adopt` for ever if the standby was up and had no more. The stories that reached that state had been given held marks, which hid it.

A power cut cannot put a range below a mark: the version is part of committed state, never falls, and both halves of a split inherit it.

**Tests.** The stories in `internal/lab/sim/marks_test.go`, and `TestCondensedMarksKeepTheLatestWriteAndAccuseNoRange`. Many older stories need a restored home
that reopens by itself, to check what a salvage then lists. That still happens if the marks have not arrived, so those stories now hold the marks back.

**Cost.** A comparison for each change, and about 10 bytes in each log entry of a fleet. Each home's range confirms its leadership once a second, where it did
every 5 s. A cell that takes writes stores one row a second in the directory, of about 30 bytes for each mark. If the directory is down, a cold cell waits up to 0.4 s for it.
A restore that loses only writes within the lag now needs `cell adopt`.

**Not fixed.** Marks are about 2 s old. A restore that loses less than that still goes unnoticed, also after a failover of the standby, and so does one that the
directory shares. Closing that gap would put the directory on the path of every write.
