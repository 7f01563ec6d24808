# A restore exited 0 although a home had gone back and lost keys

- Bug: review-869
- Status: fixed
- What happened: If a home lost restored rows through `node trust` or a rollback of its disks, the restore did not notice.
- Test: `TestARestoreLoadsAgainWhatAHomeThatWentBackHasLost` in `internal/multicell/backup`
- Found by a random generator: no

## How it showed

In an independent review, a model fleet lost its rows during a restore, with no change of home. The restore succeeded with 3 of 4 keys.

## The cause

The restore looked for a loss only in the layout, which shows a failover and does not show a home that has gone back.

## The fix

A range stores the rows of one step in one log entry, so it loses all of them or none. The restore remembers one key of each step, the one that expires last. Once the
standbys have confirmed, it reads those keys back with a new step, `find`. It loads again each file that lacks one, unless that key has expired.

## The tests

The test above fails without the fix. `TestARangeSaysWhetherItLacksRowsThatWereLoaded` in `internal/storage/eval` checks the step. No test runs `node trust` on real
processes during a restore.

## The cost

One read, and one key in the command's memory, for each step. If a client deletes one of those keys during a restore, its file is loaded again, which brings back the keys
that were deleted from it. Clients are to be started only after a restore.

## Review

An independent review broke this fix for a restore that is repeated; see [920](920-a-repeated-restore-into-a-cell-that-goes-back.md).

The model fleet, `failingFleet`, is as strict as it was. It stored the rows of any step, and now stores only those of a load. Before this fix no other step had rows, and
a `find` that stored its rows would hide the loss.
