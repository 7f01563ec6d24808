# `cell failover` waited for a paused node

- Bug: records-K12
- Status: fixed
- What happened: the failover finished after 10 s, but the command waited for its whole timeout, because the node that took its request was paused.
- Test: `TestACommandLeavesANodeThatIsPausedInMidCall` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review paused that node with SIGSTOP during the wait for the old home's leases.

## The cause

An attempt had no deadline of its own, and cannot have a short one, since a failover takes many seconds. TCP's keepalive does not help, because the kernel of
a paused process still answers. The commands about jobs and loans had the same fault.

## The fix

While a call waits, the command asks the same node for its usage once a second. If that gets no answer for 5 s, the attempt ends with an unknown outcome,
and the command repeats it through whichever node answers. A command that was given one address still has nowhere else to go.

## The tests

The test gives a failover and a `job scale` two nodes, and the first node that is asked for the change stops answering. It replaces the script that showed the bug.

## The cost

A call that takes over a second costs its node one small request each second.

## Review

An independent review read the probe and the test that replaces the script, and found no fault. It did not pause a real node.
