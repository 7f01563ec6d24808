# A lossy link stalls the majority that is left

- Bug: review-1860
- Status: open
- What happened: One of three nodes lost 10% of its packets, and another was killed. Ranges then took no write for up to 2.7 s, and P17 allows 300 ms. No write was lost.
- Test: `majority-with-a-lossy-link.sh` in `internal/lab/knownbug/reproduce/testdata`. It needs root and rests on timing, so it runs only with `CELLSTONE_SOAK`.
- Found by a random generator: no

## How it showed

[681](681-a-majority-with-a-lossy-link.md) found this, and kept it as "a known miss". It is a broken promise, so it now has an id and a test.
That investigation used injected loss that imitates TCP. The test has the kernel drop real packets, on the connections between the lossy node and its peers.

## The cause

Every write depends on the lossy link once the other node is dead. TCP waits at least 200 ms before it resends unasked, and doubles the wait each time that it loses the same packet.

## An attempt that failed

We shortened those waits, first with the settings of a network namespace, and then with socket options on both ends of each connection between peers.
Each figure is the longest stall in one run of the test's scene (*measured*, on Linux 7.3 with a 250 Hz timer, on a busy machine).

| Least retransmission timeout | Linear timeouts for thin streams | Set by | Longest stalls, ms |
| --- | --- | --- | --- |
| 200 ms | No | Nobody: these are the defaults | 1,612; 1,935; 2,660 |
| 200 ms | Yes | `sysctl` | 1,531; 2,641; 2,668 |
| 10 ms | Yes | `sysctl` | 313; 1,468; 2,201 |
| 8 ms | Yes | `TCP_RTO_MIN_US` and `TCP_THIN_LINEAR_TIMEOUTS` | 293; 444; 535; 761 |
| 4 ms | Yes | `sysctl` | 129; 152; 179; 214 |

Only 4 ms kept the promise, and a program cannot ask for it: the kernel refuses a `TCP_RTO_MIN_US` below two ticks of its timer, which was 8 ms. The option also needs Linux 6.15.

So the socket options shorten the stalls, but missed the limit in three runs of four. We did not keep them. They would apply to every cell at all times, and a timeout that fires
although nothing was lost cuts a connection's congestion window to one segment. We could not measure on loopback how often a real network would cause that.

## What to try next

Measure the socket options on a real network under a full load. To keep the promise on any kernel, the transport would have to send a late frame again on a second connection,
and drop the duplicates.

Until then, mend or drain a node that status calls sick. The last row is `net.ipv4.tcp_rto_min_us=4000` with `net.ipv4.tcp_thin_linear_timeouts=1`. It applies to every connection
of the machine, and we have tried it only in this scene.
