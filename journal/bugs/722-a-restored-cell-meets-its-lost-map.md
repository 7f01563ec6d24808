# A restored cell followed a map from the history that it had lost

- Bug: records-K2, rejoin-3, rejoin-4
- Status: fixed
- What happened: After every storage disk was restored from a snapshot, one surviving map made nodes erase data, write to the wrong table, or stop for good.
- Test: `TestAMapFromALostHistoryIsReplaced` in `internal/control/membership`
- Found by a random generator: no

## How it showed

A cell's storage disks are put back, and a batch node keeps its later map. An independent review saw three results with real processes. The storage nodes took that map, and
erased the replicas that it said had moved. A write to a lost table changed another, which had been given the same ID. A node that the lost history had removed exited at every start.

## The cause

A version was taken to name one map, and the highest to be the truth. But a restored cell gives out the same versions again, and the same table IDs.

## The fix

- Every reply of the controller has a stamp: the map's version and a digest of its rows. A node whose map does not lead to that stamp takes the controller's whole map, even
  if its version is lower. Only a confirmed map creates or erases a replica. See [720](720-an-old-disk-revives-a-range.md).
- A node ignores a peer's map that lacks it, or gives its ID to another name. It takes such news only from the controller.
- In a cell that stands alone, a table's ID is drawn from the clock's microseconds, and no longer counted. The stamp alone left two ways to the wrong table: a node resolves names by its own map until
  that is confirmed, and a client keeps the IDs that it has learned. A new table now takes the ID of a given lost one with a chance of one in a million. Copies in a fleet had random IDs already.

A node that joined only in the lost history stops, and says that its folder must be emptied.

## The tests

`TestAMapFromALostHistoryIsReplaced`, `TestANodeDoesNotTakeItsRemovalFromAPeersMap`, and `TestARestoredCellDoesNotReuseTheIDOfALostTable` in `internal/control/controller`.
A restore with TLS, where the lost history has revoked a node's certificate, was not tested.

## The cost

Each node hashes its map once for each version. That was not measured for a very large map. A table's ID takes up to two more bytes in a request.

## Review

An independent review restored six storage nodes with real processes. With TLS, and two drains in the lost history, every key came back. With one storage node left on its later disk, each range
served either its restored or its later state. When that node was a voter of the metadata range, and ranges had moved and split, the cell followed the later map, and 11 of 36 ranges had no leader.
Every copy of those ranges was old, which is beyond the assumption. The runbook now says to restore or empty every storage node. A restore in a fleet was not tried. The digest of 50,000 ranges took 13 to 17 ms on a busy machine, in three runs.

With TLS, a removal in the lost history still stopped its node: see [913](913-a-restore-does-not-undo-a-revoked-certificate.md).
