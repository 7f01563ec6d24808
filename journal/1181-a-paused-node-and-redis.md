# A node that wakes from a pause runs Redis commands whose time is up

- Bug: review-1181
- Status: fixed
- What happened: An INCR and a SET that were sent to a stopped process were applied 6 s later, though the timeout was 2.5 s.
- Test: `TestAWriteThatHasWaitedForAPausedNodeIsRefused` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review sent SIGSTOP to a node, sent the commands on idle connections, and sent SIGCONT after 6 s. By then a library has sent them to another node.

## The cause

A read that had found the socket empty dated its bytes by its own end. That is right only if the node is running when they come.

## The fix

After a read that has taken 100 ms, the node asks the kernel how long ago the last data came, and dates the bytes by that. A pause of half the timeout counts as a stall, so
plain writes are refused too.

The kernel knows only the time of the last data. That is exact for a client that waits for its replies. For one that goes on sending on the same connection throughout the pause,
it is too late, and the node can still begin its older commands. A pause of the whole machine is like time on the network, and cannot be seen.
A clock that notices pauses would cover the first of these, but would refuse the fresh commands of every idle connection after each pause.

## The tests

The test above fails without the fix. In the first case, both commands are now refused.

## The cost

A command on a connection that was idle takes one more system call. Speed was not measured.
