# A large entry on a narrow link

2027-01-01. Current.

    go test ./internal/platform/rangeclient -run 'StillArriving|StillTimesOut'

## The problem
With requests of 2 MiB in the recorded load, `lag-limit/narrow-link` failed (seed 3827058786, on a very busy machine). Its links are capped at 1 Mbit/s. One stream
had such an entry to copy as the cap began, and it did not advance in 130 s. Small answers kept arriving, about 100 bytes in 5 s. A neighboring stream with only small
entries carried 35 kB a second. A backup that began at 10 s ended only when the cap was lifted.

We then read the code. A pull has one minute. When that passes, the caller forgets the call, but the answer is already in the connection and goes on arriving.
The stream asks again, and the second copy queues behind the first:

```
  0 s  pull 1 ->   <================= answer 1 (102 s) =================   thrown away
 60 s  pull 2 ->                                                       <====== answer 2 ======
120 s  pull 2 times out, pull 3 ...
```

So once an answer takes longer than the timeout, none ever arrives in time, and the link stays full of answers that nobody wants. This is congestion collapse as
Nagle described it (RFC 896). It breaks the rule that whatever is admitted can be streamed. The test above shows it with 2 MiB at 20 KiB/s.
We did not separate how much of that run's stall came from this, and how much from the backup, described below.

## Options
| Option | |
| --- | --- |
| Scale the timeout by the largest answer that a pull allows | Derived. A pull allows over 1 MiB even when idle, so every lost pull would cost minutes. |
| Double the timeout after each miss, as TCP does (RFC 6298) | Not built. It converges, but only after sending the entry several times, and it slows recovery after a long cut. |
| Send an entry in pieces | Not built. It is the best end state, but it changes the protocol and the accounting of memory. |
| Do not time a command out while a slow answer is arriving on its connection | Chosen. It is a timeout on inactivity, as nginx's `proxy_read_timeout` is. The courier already counted part of a reply as a sign of life. |

It applies only to bulk connections, so leases and jobs keep their timeouts. A connection that falls silent is given up as before.

## What is left
**A backup has the same fault.** Its step has 10 s at the node and 15 s at the command, and both are deadlines of a waiting caller, which the courier does not extend. A page
with a row of 1 MiB therefore needs about 2 Mbit/s. On less, the backup fills the link for 2 minutes and then fails, with nothing lost. docs/operations/backup.md says so.

**The scene's demand does not fit this load.** It wants writes within the patience, from a table that refuses them while its standby is 4 s behind. At 35 kB a second, one entry
of 4 MiB takes 90 s after compression, a round of large requests about 4 minutes, and a backup of their values over 2 more (all derived). A correct product would fail. So
`lag-limit` keeps all the load that it had, gains the ttls and the listeners, and leaves out the large requests and the backups. `backlog` and `reseed` run both through the same
cap, and demand that the streams catch up once it is lifted.
