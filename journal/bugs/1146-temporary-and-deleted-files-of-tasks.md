# Temporary and deleted files of tasks

- Bug: jobs-12, suspects-12
- Status: fixed
- What happened: A task's files in `/var/tmp`, and deleted files that it had mapped, filled the disk uncounted, so the store refused writes.
- Test: `TestADeletedFileThatATaskHasMappedIsCounted` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

In independent reviews, a job that wrote scratch files to `/var/tmp` left the store refusing writes after it had ended. Another held a deleted file through a mapping, and the node killed its neighbor instead.

## The cause

A task was charged only for its work folder and for the files that it had open for writing.

## The fix

It is now charged for the deleted files of its own user that it has open in any mode, or has mapped. A node that may not examine a mapped file goes by the length of the mapping.

Where `/tmp` or `/var/tmp` shares the store's disk, a root node covers it with a folder inside the work folder, as systemd's `PrivateTmp` does. Any other node sets `TMPDIR`.
To search the shared folders for each run's files was considered. Root would then delete files in folders that every user can change.

Polling cannot see every way of holding a file, and a task may be able to write to other folders. Only a quota covers those, and `docs/jobs/tasks.md` says so.

## The tests

The test above, `TestATasksTemporaryFilesAreCountedAndDeleted`, and one more case of `TestTheTaskWithTheMostFilesIsEvictedFromAFullDisk`. They replace two scripts that were expected failures.

## The cost

On such a root node, a task no longer sees the machine's `/tmp` and `/var/tmp`.

## Review

An independent review read the change. The tests that replace the scripts check what a task is charged for and which task is evicted. They do not fill a real disk under a store, as the scripts did.

So both scripts are kept, unchanged, as parts of `TestACellOutlivesWhatFillsItsDisks` in `internal/lab/knownbug/reproduce`. They must pass, and run in the soak test.
