# A bound on the loss that outlasts a restart

**The problem.** Lag counts from a moment on the receiver's monotonic clock. A new receiver on a dead link went by the wall clock,
marked the result as estimated, and `--max-loss` accepted it. In a story, a home wrote for 30 s that never reached its standby, the
clocks stepped back a minute, and the standby restarted. The failover stated 8.8 s, and went ahead under `--max-loss 25s`. Both
checkers had an excuse for estimates.

| Option | Against |
| --- | --- |
| Refuse whenever the receiver has restarted | An election in the standby, after the home has died, is no rare thing. |
| Grantors store how far behind they have let a home get, before they renew | Writes on the path of a renewal. A restarted directory cannot believe its own figure. It bounds the loss, but not the lag. |
| Other nodes remember the last lag | Nothing is left once every process has restarted, as in an upgrade. |
| **Store the moment on machines' monotonic clocks** | Chosen. |

A machine's monotonic clock outlasts its processes, and the kernel names each boot. Nodes that could run a receiver send a reading
with each brief, and the directory sends one with each renewal. A reading was taken before it arrived, so the receiver can turn it into
a *mark* that is no later than the moment it wants. It only ever counts back, since its own clock may be the faster. The marks go into
the stream's head, which was being written anyway. The next receiver, or the directory, looks for one on its own clock.

So lag is now also known after an election on a dead link. A mark can be 12 s old (*derived*: a resting stream stores its head every
10 s, and a reading takes two hops of a second). That only overstates.

There are no estimates any more. With no mark, lag and loss are null, and a failover needs `--accept-unknown-loss`. The checkers'
excuses are gone too.

## What we nearly got wrong
- Clones of a virtual machine can share a boot ID and differ in their clocks. The host name is part of the clock's name, and a mark that
  lies in the future is ignored.
- A copy that joins a stream can move the lag's moment *back*. Marks made before that are dropped.
