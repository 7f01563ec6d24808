# A lossy link under load

- Date: 2027-01-10. Status: current. It extends [1860](bugs/1860-a-lossy-link-stalls-the-majority-that-is-left.md).
- Repeat, as root: `CELLSTONE_SOAK=1 go test -tags e2e -v ./internal/lab/knownbug/reproduce -run AFailureUnderLoad`

## The problem
A follower behind a link that loses a tenth of its packets fell ever further back, and the range stopped once it was needed ([surge-2](bugs/9401-a-kill-beside-a-lossy-link.md)).
Half of the top rate of three small nodes is 10 to 20 MB/s. This is what one connection carries at that loss, with packets of 1,500 bytes (*measured*, one run each):

| | BBR, MB/s | CUBIC, MB/s |
| --- | --- | --- |
| As it is | 0.30 | 0.12 |
| With a least timeout of 8 ms | 5.4 | 1.4 |

So no way of changing from one connection to another can be enough. Many must work at once.

## Options
| Option | |
| --- | --- |
| Cut frames into parts, and go on as before | A trial patch. It ended the stall after 4.1 s, with the follower still behind. |
| UDP or QUIC | Not built. It needs another port in every firewall, and QUIC too slows down for loss. |
| Slow the leader to its slowest follower | Not built. One bad link would then limit a cell that has no other fault. |
| **Spread parts over all connections, and repeat each by itself** | Chosen. |

## What each step gains
Two meshes on loopback, with the kernel dropping a tenth of all packets. Each figure is the longest that a frame took in the last 3 s of a run of 5 s (*measured*, single runs on a busy machine).

| | 7.5 MB/s, Reno | 12.5 MB/s, BBR | 15 MB/s, Reno | 40 MB/s, Reno |
| --- | --- | --- | --- | --- |
| Whole frames, as until the upgrade is finalized | | | 2,922 ms and growing | The conversation ends |
| Parts | 116 ms | 1,885 ms and growing | | |
| And pings that nudge a stalled connection | 65 ms | 34 ms | | |
| And short timeouts on spares, which take Linux 6.15 | | | 26 ms | 34 ms |

So an older kernel carries about 10 MB/s. In the first half second of a loss, frames take up to 430 ms, while spares are dialed.
That was seconds until the sender asked the kernel whether it was waiting to resend, and until it kept every unacknowledged frame. It had kept 1 MiB, which is 70 ms at these rates, and could not change its connection beyond that.

## What we got wrong
**We first measured only wide links.** An independent test then found that 5 s of loss kept a link of 16 Mbit/s full for good (fix-32). Parts that only waited in its queue were late too, and were sent twice more.
We had trusted an estimate of the round trip that falls at once and rises slowly. Now a part is repeated only once a later ping has overtaken it, and the bytes in flight are halved while even the quickest ping is delayed.
That link is well within 5 s of the loss's end, and the last row above is unchanged (27 and 30 ms, on a quiet machine).

**We thought that one connection with the usual timeouts would go on showing the node to be sick.** It showed 11 stalls in 4.5 s, too few for the detector. Under load the node was found sick after up to 13 s, or counted as well again,
and it then led ranges, whose clients have no spares. The logs showed that behind the long stalls after a cut below. Now each loss that the kernel repairs on a late connection is reported as the stall that a client would have had, which gave 66.

## On three nodes
These are the longest stalls at half of the top rate, which was 45,000 to 70,000 writes a second (*measured*, on ten cores, with other runs on the rest of the machine).

| The leader's fault | Alone, ms | Beside the lossy follower, ms |
| --- | --- | --- |
| Killed | 30 | 88; 56 |
| Stopped | **53**; 29 | 80 |
| Paused | 81 | 225 |
| Its disk hangs | 155 | 137 |
| Cut off | | **3,125**; 241; 234; **2,243**; **3,671**. Once the lossy node stayed sick: 220; 183; **2,496**; 293; **659**; 218; **339**; **3,759**; **1,883**. With every loss reported: **2,532; 2,825; 2,378; 1,579; 5,199**, on a host that withheld up to a seventh of its cores |

**So a cut beside the lossy follower still breaks P17 (lossy-9400).** In those last runs the node was found sick within 3 s or not at all, and counted as well 6 s later although its link still lost packets.
We guess that the detector excuses the stalls of a node that also waits for processors. The reports alone were not enough, and their own gain under load is not shown. Next, try keeping a node sick while its links stall, whatever else delays it.

## The cost
- Protocol 15 has a new kind of frame.
- A lossy link carries 1.5 to 1.9 times its frames, on up to 56 connections each way.
- A sender keeps up to 4 MiB for each peer, where it kept 1, and sends no more until some is acknowledged.
- A healthy cell pays nothing that we could measure. At 150,000 writes a second its nodes used 2.89, 3.24 and 3.79 cores before, and 2.95, 2.98 and 3.26 with all the changes of entries 9400 to 9405 but the later fixes of this link.
