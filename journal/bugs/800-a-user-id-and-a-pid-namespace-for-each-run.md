# A user ID and a PID namespace for each run

- Bug: jobs-1
- Status: fixed
- What happened: A token with only the role `jobs` read the token of a task on the same machine, and overwrote a table with it.
- Test: `TestATaskCannotReachAnotherUnlessItsNodeSaysSo` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review submitted a job that read `/proc/PID/environ` of an admin's service, on a node that ran as root. `job status` had given it the PID.
It also read the service's files, opened its memory for writing, and killed it.

## The cause

All tasks of a root node ran as `nobody`, in the host's PID namespace. The kernel lets the processes of one user do all of that to each other.

## The fix

- Each run gets a user ID of its own, drawn at random from 16 million that systemd leaves unused, or from 477 in a container that has only 65,536 IDs. The
  guard holds a ticket for the ID, as it does for a port, so nodes on one machine do not pick the same. This needs no mounts, so it works in a container.
- Where the node may mount, the supervisor is started as the first process of a new PID namespace, and the task gets a `/proc` for that namespace.
  A trial patch had added a third process as the namespace's init. Using the supervisor costs no process, and the task then dies with its supervisor.
- Local sources are opened as a user ID that no run has, so a job fetches only what its tasks could read.
- `--task-user NAME` still means what it says, for programs that need an entry in `/etc/passwd`.
- A node that is not root, or whose tasks share a user, logs a warning at its start. `status` names it, and gives the reason as `task_exposure`.
  That is not one of the `problems`, because it is the normal state of a local fleet.

A node that is not root stays unable to keep tasks apart. An unprivileged user namespace was considered and not built: many systems forbid those, and the task
would still be the node's user, who can read the node's key.

## The tests

The test above attacks a task from the same node and from another on the machine, with and without a PID namespace. As an ordinary user the same attacks
must succeed, and the node must say so. `TestATaskSeesOnlyItsOwnProcessesWhereTheNodeMayMakeANamespace`, `TestTasksThatAreToldToShareAUserDoAndTheNodeSaysSo`,
`TestAJobFetchesOnlyWhatItsTasksCouldRead` and `TestTasksOnRealNodes` cover the rest. The runner's older tests of leases now run as root both with and without
a namespace. The review's script no longer reaches anything.

## The cost

- A task's user has no entry in `/etc/passwd`, and a later run does not own the files that an earlier one left outside its work folder.
- Tasks on one machine can have the same process ID, and cannot see the host's processes.
- A check-in and a node's status each have one more optional field.
- The time to start a task was not measured.

## Review

An independent review reran the script, and ran the runner's tests as root without `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE`, as in a container. No task reached another.
It found that a run could get a user ID that was in use, and [891](891-a-run-gets-no-user-id-that-is-in-use.md) fixes that and moves the wide range. The run as in a
container showed [893](893-open-files-of-a-task-in-a-container.md).

It read the tests that were changed. One had become weaker: `TestANewLeaseEndsTheOldOneFirst` no longer ran with a PID namespace, which is the default.
`TestANewLeaseFindsTheOldOnesLockReleased` checks the same in every mode, and fails if a new run does not wait.

Where only the narrow range exists, a hostile task could take all of its tickets, and so stop its node from starting tasks. That was read, and not tried or fixed.
