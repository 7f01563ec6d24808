# A node whose disk hangs gives up its leases

- Bug: jobs-5
- Status: fixed
- What happened: On a node whose disk hung, a dead task stayed "running" and "healthy", and was never run again.
- Test: `TestStories` in `internal/jobs/scheduler`
- Found by a random generator: no

## How it showed

An independent review froze a batch node's file system and killed a task there. A minute later the job still had two healthy tasks.

## The cause

A supervisor records an exit on the disk before it tells the node, so the node never learned of it. The node went on checking in, and so renewing its leases.

## The fix

Once a second the runner sets the time of its folder of runs. While such a write has been under way for over 6 s, the node does not check in. Its leases run out,
its supervisors kill the tasks, and the scheduler runs them elsewhere and offers the node no more.

The probe does not sync, because nothing that starts or ends a task does. A device that hangs below the page cache is noticed only once such writes block too.

## The tests

The story `hung-disk` covers the node agent and the scheduler, and `TestADiskHangsOnlyWhileAWriteIsLongOverdue` the probe. Only the review's script, which passes,
joins the two with a real frozen file system.

## The cost

A disk that hangs for more than about 17 s now ends its node's tasks, even those that do not use the disk.

## Review

An independent review reran the script, and read the change. It broke nothing. It did not try a disk that is slow but does not hang.
