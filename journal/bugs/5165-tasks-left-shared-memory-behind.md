# Tasks left shared memory behind

- Bug: records-13
- Status: fixed
- Found by: an independent review of the project's own records
- Test: `TestSharedMemoryEndsWithItsTask`, also as root that may not mount, and `TestFilesInSharedMemoryAreBoundedAndCountedWithoutCgroups`

## How it showed

Five tasks that were held to 32 MiB ended, and left 100 MiB in `/dev/shm`.

## The cause

Shared memory belongs to no process. System V segments and a `/tmp` in memory have the same flaw.

## The fix

Where the node may mount, each run gets a `/dev/shm` as large as its memory, and an IPC namespace. A `/tmp` in memory is covered as one on the store's disk is. Polls of memory count those files. Where it may not mount,
the supervisor or its guard deletes the files and segments of the run's own user ID.

## The cost

A namespace and up to two mounts for each run. Tasks no longer share memory with each other or with the machine's programs.

## Other options, and what is left

A poll takes the larger of the processes' memory and the files, since a mapped file is in both. A node that is not root cannot tell whose the files are, and leaves them. It now runs only the jobs of admins.
