# Three regions on separate machines

## Why
`dev link` models delay and loss above TCP. Only real packets show what TCP does with them, and only separate machines lose
a whole *region's* links, the directory's included.

## What ran
Three cells of three 2-core virtual machines, each cell a region, with a directory process on the first machine of each. Between
regions, round trips of 80 ms and 0.1% of packets lost each way. Packets could be 60,000 bytes, which is kinder to TCP than a real
network's 1,500. The load came from one more machine, about 1 ms from all of them. Each row is one run, of 200,000 items or fewer.

| Link | Writes/s | For | Write p99 | Lag p99, in acknowledgments | In remote reads |
| --- | --- | --- | --- | --- | --- |
| Well | 3,300 | 60 s | 16.1 ms | 383 ms | 217 ms |
| Well | 6,700 | 60 s | **21.0 ms** | 406 ms | 230 ms |
| Well | 5,000 | 10 s | **20.1 ms** | 471 ms | 230 ms |
| Well | 10,000 | 10 s | **21.4 ms** | 389 ms | 225 ms |
| Well | 15,000 | 10 s | **23.7 ms** | **502 ms** | 297 ms |
| Well | 20,000 | 10 s | **31.4 ms** | **506 ms** | 295 ms |
| One capped at 1 Mbit/s | 3,300 | 30 s | 15.6 ms | 18 s | |
| One dead, before the fix | 3,300 | 15 s | **a span stopped** | 22 s | |
| One dead, after it | 3,300 | 20 s | 12.7 ms | 23 s | |

These machines reach a p99 of 20 ms at about 5,000 writes/s, so 3,300 is two thirds of their highest rate. We did not search
more finely. The lag in an acknowledgment is the larger because the news of it has to travel back.

Then a region lost its power under `cellstone drill record --failover east-1`, taking the directory's leader with it. The failover
took 9.8 s and stated a possible loss of 10.6 s. Twelve acknowledged appends were dropped, within 0.1 s of each other; salvage
listed all twelve, and none of the 539 that had waited for the standby was among them.

## What it found
With the link between east and west dead, one of west's spans stopped for good. Its standby was in east, and so was the
directory's leader. Either may renew a lease, and we had counted them as two. But with three regions, the directory's leader
shares a region with some standby of nearly every cell.

The drills had cut links between *cells*, which leaves the directory alone, and the simulation put the directory in a place of
its own. Both had our assumption built in.

| Option | Why not |
| --- | --- |
| Move the directory's leader to the region that all can reach | It has to find out which that is, and two dead links may leave none. |
| Have the directory's followers pass reports on | The directory's node in the home's own region cannot reach that leader either. |
| **Report by way of another cell** | Chosen. A lease counts from when the home asked, so a detour is safe. |

The first version passed the whole report on. The simulation failed it at once: a lag that waits in a relay is understated when
it arrives. A detoured report now carries no lags.

While the link is dead, `status` asked in east still calls west unreachable. It has no detour.
