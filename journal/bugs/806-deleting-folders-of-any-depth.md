# Deleting folders of any depth

- Bug: jobs-3
- Status: fixed
- What happened: A task's deeply nested folders could not be deleted, so the disk stayed full for good, or the node ran out of memory in trying.
- Test: `TestFoldersOfAnyDepthAreDeletedAtLittleCost` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review ran jobs that nested more folders than the node could have open files. Writes stayed refused as `disk_full` after a restart.

## The cause

`os.RemoveAll` holds a descriptor for each level. The fallback kept a whole path for each level, which takes memory that grows with the square of the depth.

## The fix

`RemoveAll` never goes more than two levels down. It moves what is deeper to the top of the tree, and deletes it from there, a thousand names at a time.

## The tests

The test deletes 1,000 levels with 512 descriptors, and bounds the allocations. `TestDeletingAFolderFollowsNoLinkAndMissesNoEntry` covers links, unreadable folders and
wide ones. Both of the review's scripts pass.

## The cost

Each folder below the second level is renamed once. That was not measured.

## Review

An independent review reran both scripts, and read the loop for ways to follow a link out of the folder. It found none.
