# A node in a container counts a task's open files

- Bug: review-893
- Status: fixed
- What happened: On a root node in a container, a task that filled the disk with an open, deleted file was never evicted.
- Test: `TestRootInAContainerKeepsTasksApartAndMeasuresTheirFiles` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review ran the runner's tests as root without `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE`, which is what most containers give.
`TestTheTaskWithTheMostFilesIsEvictedFromAFullDisk` waited in vain for the eviction. All the others passed.

## The cause

The node finds a task's open files in `/proc/PID/fd`. Without `CAP_SYS_PTRACE`, even root may not follow those links for another user's process.

## The fix

Where the node is refused, it looks again as the process's user, as it already did to read a process's environment. A task that hides its files on purpose
is the subject of [jobs-12](1146-temporary-and-deleted-files-of-tasks.md).

## The tests

The test above runs that test again, and the test that tasks are kept apart, in a process that lacks the two capabilities.

## The cost

In such a container, each measurement of a short disk starts one thread for each process of a task. That was not measured.

## Review

A second independent review read the fix and found no fault. No existing test changed, and the new one passed three runs of three as root, with the race detector. No new attack was run.
