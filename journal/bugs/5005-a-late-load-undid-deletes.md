# A late load undid deletes

**Bugs:** operator-1 and operator-2, found by an independent test of the operator's tools.

## How it showed

`backup restore` exited 0, clients deleted keys, and the keys came back with the backup's values. In operator-1 the command had left a paused node, which ran the loads in its sockets when it woke: 8 to 22 of 200 keys returned.
In operator-2 an earlier run of the same restore was still alive. It took the deleted samples for a cell that had gone back, and loaded all 200 again.

## Cause

A load stored a row wherever its key was absent. That is safe to repeat only until somebody deletes the key, and nothing tied a load to a restore that was still under way.

## Options

| Option | Why it won or lost |
| --- | --- |
| A deadline on each load | It rests on clocks, and does not stop a live run. |
| Each run opens every range under a nonce, and closes them all at its end. The report proposed this. | It needs new stored state, which a split, a move, a failover and a restore of disks must each carry. |
| **A load is conditional on a fence,** as a watch of a missing key is | Chosen. The leader already knows when a key may last have been deleted, and errs only toward too late. |

The range gives out the fence, and the run then checks that no restore has ended. So every fence in use is from before the end, and every client's delete is after it.

Our first version charged a request for a fence to `--rate`. At a very low rate nothing was then loaded, which `TestBackupsGoBetweenACellAndAFleet` caught.
It also gave out a fence only for a row that was absent, so a resumed restore sent its stored rows one at a time. An independent test of the fix found that (copies-2), and `TestALoadOfStoredRowsIsGivenAFence` shows it.

## Tests and cost

`TestALateLoadUndoesNoDelete` and `TestARunThatOutlastsItsRestoreUndoesNoDelete`.

Each file takes two more round trips for each range that it fills, and again after a change of leader. One goes to the directory, so a restore now waits while that is down, where it used to wait only at its end. Nothing stored changes.
