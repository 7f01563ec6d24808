# A finished backup was deleted

- Bug: public-5
- Status: fixed
- Found by: an independent test of the public interfaces
- Tests: `TestABackupNeedsNoRightToListTheFolderAbove`

## How it showed

The test made a backup into a folder whose parent could be entered but not listed. Every key was copied, and then the command failed and emptied the folder.

## The cause

The last step opened the parent in order to sync it, and any error counted as a failed backup. Folders further up, which the command may have made too, were never synced.

## The fix

The path is made durable before anything is read. Each folder above is synced, and if one cannot be, the backup's file system is synced as a whole, which needs only the backup's own folder. Ignoring the error would have broken the promise that a backup which exits 0 has been synced.

## The cost

One `syncfs` in that rare case.
