# A node believes no file of a job

- Bug: jobs-2
- Status: fixed
- What happened: A token with only the role `jobs` made a root node kill a process of root's, and delete a folder of root's.
- Test: `TestAStatusThatAJobFetchedKillsNobody` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review had one job fetch a forged `status-v1`, followed by a file that never arrived. A second job set `CELLSTONE_SUPERVISOR` to the first one's
work folder. At its next restart the node took that folder for a run's, read a cgroup's path from the forged file, and killed what that folder's `cgroup.procs` listed.

## The cause

The node trusted three things that a job could choose: any folder under `tasks/` as a run's folder, any status file that root owned, and any path in that file as a cgroup.

## The fix

- A run's folder is `DATA/tasks/JOB.INDEX.EPOCH` and nothing else. A job can place files only below that, in `work/`.
- A run's cgroup has a name that follows from its folder. The status file gives only the parent, because a node may be restarted in another cgroup, and that
  parent must be in a cgroup file system. So `cgroup.procs` is never a job's file or a FIFO.
- A process's mark counts only once it has no guard or supervisor above it. So a task cannot add its processes to another run, or have a restart kill all
  tasks by naming `tasks/` itself.

The trial patch also gave each fetched file to the task's user at once. That was left out, because no decision rests on the owner of such a file any more.

## The tests

The test above plays the attack, also with a forged `tasks/test.1.1` inside the work folder. `TestAForgedMarkChangesNoRun` and `TestARunsCgroupFollowsFromItsName`
cover the relatives. `TestAForgedStatusKillsNobody` used to expect an ordinary user's node to kill the victim, and now expects no node to. The review's script passes.

## The cost

None is known. No format changed.

## Review

An independent review reran the script, and read every use of a status file and of a mark. It found no way for a job to choose a folder or a cgroup.
The changed `TestAForgedStatusKillsNobody` is stricter than it was.
