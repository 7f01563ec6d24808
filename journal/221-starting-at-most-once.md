# Starting a lease at most once, with no sync

## The problem
An order to start is repeated until the node reports the task. If the node restarts in between, it must know whether it has already started it.

## Options
| | After a power cut | With an old or empty disk | Cost |
| --- | --- | --- | --- |
| A marker on disk | Starts again | Starts again | |
| A synced marker | Safe | Starts again | A sync before each start, on a disk that checkout is using |
| Start nothing that is in the first answer | Safe only if that answer lists every lease, and a scheduler that is still loading does not | The same | |
| **The grant names the node's boot** | Safe | Safe | 8 bytes for each lease; a grant that crosses a restart is made again |

Only the boot to which a lease was granted may start it, so memory is all the record that is needed. It holds the last epoch of each task. At 100,000 tasks it is
cleared and the runner takes a new boot, which keeps it bounded without an "at most once, for a while".

## Saying that it is not running
That is the other half, since the scheduler believes it and grants the task again at once. A restarted node therefore looks for supervisors in `/proc`, and not
in its own records, and kills those that its disk does not know. A guard that has forked but not yet taken its name is found by a lock that it inherited.

An empty disk may be in a new machine while the old one is only cut off. There `/proc` proves nothing, so for one lease's length the node says nothing
of leases from other boots. A copy of an old disk in a second machine is not told apart, and is left to the store's fence.
