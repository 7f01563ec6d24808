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

The kernel knows only the time of the last data. That is too late for a client that goes on sending on the same connection throughout the pause.
So a timer also notices when the process has not run for a second, and a read that ends as the process wakes is dated by the beginning of the pause.
A pause that also stops the machine's monotonic clock is like time on the network, and cannot be seen.

## The tests

The test above fails without the fix, and `TestAWriteThatHasWaitedForAPausedNodeIsRefusedThoughOthersFollowIt` without the timer. In the first case, both commands are now refused.

## The cost

For half a second after a long pause, the first write on each connection can be refused though it is fresh. A command on a connection that was idle takes one more
system call, and a node with Redis clients has a timer of 100 ms. Speed was not measured.

## Review

An independent review stopped the process of the Redis tests again and again. With pauses of 1.2 s and a timeout of 2 s, no fresh counter was refused. With pauses of 1.8 s some
were, which is the cost above, and `TestACounterThatIsNotLateRunsOnAConnectionThatIsAlwaysBusy` failed. A starved machine could have done the same to it, so that test was wrong.
It was changed to allow a refusal of what is sent up to 500 ms after a second with no reply, and was otherwise unchanged. It still failed without the fix of
[931](931-a-busy-redis-connection-has-fresh-counters-refused.md).

A second review read that change, and did not run it. The old test did forbid what `docs/applications/redis.md` allows, and the new allowance has the node's own figures of 1 s and 500 ms. The test was as strict as before in any run
in which replies were never a second apart. It judged a pause by the replies, so it would also have excused a refusal just after the node had stalled for a second with no pause of the process, which the old test did not.

The test now times a pause of its own process with a watcher, `watchForPauses`, instead of by the replies, which closes that gap. A third review, by reading, found it as strict as the original apart from what `docs/applications/redis.md` allows.
