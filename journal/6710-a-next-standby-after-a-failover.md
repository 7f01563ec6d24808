# A next standby after a failover

- Tests: the stories of a failover in `droppedcopy_test.go` in `internal/lab/sim`

## The problem

A copy that has lost its place asks its span's home for proof ([6031](6031-a-copy-is-freed-only-on-proof.md)). A new home has no record of it, and that counted as proof. So a failover freed a next standby
that had more than the promoted one, and with the old home destroyed, those writes were nowhere.

A story showed a relative. A restored home dropped its next standby uncompared while that cell was down, and the span then moved or failed over. The only record of the doubt stayed with the old home.

## Options

| Option | Result |
| --- | --- |
| Retire it in the map, like a replaced standby | Its proof comes from the old home, which may never return. |
| Keep it always | Every failover during a backfill would need a second salvage. |
| **Free it if it had come no further than the cut-off** | Chosen. Its own cell decides, as before. |

A cut-off proves nothing if the two copies followed different disks of the home. So a home reports the followers that it has not compared, and those that were given up and that it has no record of. The span's record keeps them. Such a copy is compared by its rows.

## Wrong guesses

- We first listed the kept copy by the new home's gaps. But a next standby usually exists because the standby's cell is being drained, so the span moves on within seconds, and a move leaves the gaps behind.
  Every key that had been rewritten was then listed. The list now goes by the cut-off, as the old home's does.
- An unfinished copy lacks most keys, so they would all be `maybe_deleted`. It now speaks only for the keys that its backfill may have reached.

## A replaced standby that was behind

An independent test of keepers found the opposite fault. A standby that was replaced just before a failover was kept although it had less than the new home, and its salvage called six keys `maybe_deleted` that it had never had.
The cut-off of a keeper's tail had passed for a sign of a restore, and nothing compared the copy's end with the cut-off. Its cell now reports that end, and the same rule frees it.

## Cost

A failover during a backfill can leave `unsalvaged` in a second cell. If the old home has been forgotten before that cell returns, the cut-off is gone, and the list has every key that has been rewritten.

## What remains

The directory may never hear that report, if the restored home is cut off from it until its failover. If no mark shows the restore either, and the copy's cell cannot reach that home, the copy is freed.
No standby had those writes, so the assumptions already give them up.

A copy that really had more can still list as `maybe_deleted` a key that a later home created, and that was rewritten after a second failover. A row records only that it is older than the last one.
