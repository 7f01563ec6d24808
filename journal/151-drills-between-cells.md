# What the drills between cells measured

Three cells of three nodes and a directory, on one 32-core machine, with 80 ms round trips and 0.1% loss made in user space. The
machine was shared, at load averages of 100 to 500, so **the times below are upper bounds, and the latencies say little.** Safety
does not depend on that. [150](150-checking-a-store-that-may-lose-writes.md) has the checks, and
[152](bugs/152-a-watermark-inside-an-entry.md) the one bug that they found.

## A backlog of two minutes
`cellstone drill backlog --only destroy`: a region's links are capped at 1 Mbit/s, the home is destroyed at 142 s, and failed over.

![Reported and true lag rise together to about 147 s, and fall at the failover](151-lag.svg)

The reported lag is always the higher. The two dips are half-seconds in which only other streams answered a read. Status has a gap
wherever any stream's lag was unknown, as that of each stream *into* the dead cell is.

| Each of five runs | 1 | 2 | 3 | 4 | 5 (plotted) |
| --- | --- | --- | --- | --- | --- |
| Highest lag in a remote read, s | 138.6 | 138.5 | 146.0 | 139.4 | 148.2 |
| Highest true lag, s | 136.8 | 135.0 | 144.4 | 134.8 | 145.9 |
| Longest run of lost writes, s | 124.0 | 121.6 | 123.9 | 120.7 | 131.4 |
| Possible loss that was stated for it, s | 134.4 | 133.9 | 133.9 | 134.1 | 143.1 |
| Appends dropped | 6,698 | 6,740 | 3,996 | 12,487 | 6,301 |
| Waiting appends dropped | 0 | 0 | 0 | 0 | 0 |
| From the command until every key took a write, s | 10.3 | 10.3 | 11.3 | 10.7 | 11.3 |

With the cap lifted instead, the backlog drained in 5 to 14 s. In one run status said 127 s while the true lag was 119 s, so the
drill now waits for a tenth more than it is asked for.

## The targets
| Target | Measured |
| --- | --- |
| Lag p99 at most 500 ms | 253 to 482 ms reported, and 98 to 134 ms true, in five runs. That is at 2,000 checkout writes a second, far below two thirds of the most. |
| Home p99 under 20 ms with links saturated or dead | **Not shown.** The quietest run had 10 ms with no fault, 26 ms with dead links, and 30 and 67 ms with saturated ones, as the load from elsewhere changed. Two runs had 17 and 19 ms when saturated. It needs a quiet machine. |
| Failover within 20 s | 10.0 to 13.5 s. With the directory's leader killed after the fence, 14.8 and 18.6 s from the first command: the next leader waits out the lease again. |
| A move stalls writes for under 1 s | 527 to 547 ms in three runs of a drain and failback, and 1,626 ms in a fourth. A new cell: 461, 760 and 1,297 ms. |

## Other figures
- **A home that is cut off loses nearly all that is stated.** It goes on until its lease ends: runs of 6.7 to 7.9 s, where 8.5 to
  10.9 s was stated. A dead home lost a few appends, or none, for the same statement. Nobody can tell the two apart.
- **Salvage listed every dropped append,** in every run in which the old home came back, and none that was kept.
- **A backlog that overflows is not kept.** With `--backlog-size=2MiB` and 48 MiB written behind dead links, the fullest disk grew by
  6 to 19 MiB, and the largest process by 18 to 32 MiB.
- **A lag limit bounds the loss, and not the lag.** With a limit of 4 s and a narrow link, the table took 4 s of a flood, and then
  refused writes for 45 s while that drained. The stream got about a third of the link. The rest went, we think, to pulls and clients.
- **A small fleet is not cheap.** At 70 requests a second, with status asked five times a second, the twelve processes used 1.6
  cores, and 2.8 at 700. With the race detector they do not fit two cores, so on a small machine the tests run them without it.
