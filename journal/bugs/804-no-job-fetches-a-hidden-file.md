# No job fetches a file that is hidden from tasks

- Bug: jobs-10
- Status: fixed
- What happened: A job named the node's `--config` file as a source, and so read its join token.
- Test: `TestNoJobGetsAFileThatIsHiddenFromTasks` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review started a root node with a config file of mode 644. A first job's error gave the file's checksum, and a second job fetched the file.

## The cause

Only a mount in the task's namespace hid the file, and the node opens sources outside that namespace. The mount also ends when an editor renames a new file into
place, and does not exist where root may not mount.

## The fix

- The node compares each source that it has opened with its secret files, by inode, so links do not help.
- At its start, the node takes the group's and others' permissions from a secret file that tasks could read, and logs that. Editors keep a file's mode.
- If it can neither change the mode nor mount, it says so in its log and in `status`.

Refusing to start with such a file was rejected, because a file that is mounted read-only into a container often cannot be given another mode.

## The tests

The test above replaces the file under a running task, makes it readable again, and then names it directly, by a symbolic link and by a hard link. The review's script passes.

## The cost

A node may change the mode of its `--config` file, as it already did that of its data folder.

## Review

An independent review reran the script, and found that the cache gave any job a file for its checksum alone. See [892](892-a-checksum-alone-gets-no-cached-file.md).
