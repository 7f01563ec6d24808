# Carts against their targets

[Performance](4350-earlier-measurements.md#carts) has the commands. The earlier figures are from [3672](3672-measuring-carts.md), whose callers were all in one cell and reached other regions with no delay. So they are not strictly comparable.

| Row | Earlier | Three runs | Verdict |
| --- | --- | --- | --- |
| Local: held; deep stock | 100%; 99.0% | 100%; 99.97, 100, 100% | Met |
| Local: all | 42.1% | 49.0, 50.8, 49.4% | Met, by [small shares](3961-small-shares.md) |
| p99, local | 14.5 ms | 15.7, 15.9, 18.8 ms | Met |
| p99, held | 26.1 ms | 13.3, 13.3, 14.4 ms | Met where one process holds and places. Otherwise it was not measured. |
| p99 with a fetch | 964 ms | 321, 318, 323 ms | Met. It was 519 ms in one run with a small catalogue, where over 1% of fetches probably need a recall. |
| Placed with a cell dead: deep stock | 99.5% | 99.1, 99.0, 99.2% | Met |
| The same: all | 83.3% | 85.1, 84.9, 85.4% | Missed by 0.1 in one run. Two ninths of all homes cannot grant, and the model gives 83.8% for a long outage. |
| A dead cell's callers move | 1.7 s | 0.43, 0.49, 0.48 s | Met ([3962](3962-callers-of-a-dead-cell.md)) |
| A flash item | Never ended | Exact, at 50,000, 55,000 and 61,000 a second on one machine | Missed by 55%: one run on separate machines made 224,000 a second ([3960](3960-a-flash-item.md)). The last fix has not run there. |
| CPU against four writes | 1.4 | 0.84 | Missed |
| The archiver | 4,000 carts/s | Keeps up with 5,500 | Met |

Each sale lasted 4 s, and the host kept the machine's CPUs waiting for 70 to 120 s in each run of 115 s. On one machine the flash sale kept only 13 to 15 cores busy, and what limited it was not found.
An earlier set of runs, on a host with ten times that wait, placed only 73% with a cell dead, and its flash sales did not end in 35 s.

## The CPU of a cart

The earlier 1.4 compared different generators, and included top-ups and fetches. With the same callers at 10,000 a second, the servers spend 154 µs on a cart, 183 on its four writes, and **144 on its order alone**.
So no stored form can reach half at this rate. The cost is in Raft rounds, and in storing 300 bytes on six replicas. Evaluation is 3% of a profile. At 50,000 a second, one run on the busy host gave 136 against 255 µs, where the separate writes could not keep up.

| Change | Gain |
| --- | --- |
| A spill sorts one tag's rows by copies of their keys. A shard's rows share a position, so each comparison read two entries. | That sort was 10% of the profile. A cart went from 180–188 µs to 148–164, and the writes from 178–200 to 179–184. Other changes to the store came in between. |
| A cart tests `horizon` with a new condition, `IfBelow`, where it added 0 to it | One row fewer in each cart's entry. It was not timed by itself. |
| Keys and ids are built without `fmt` | Not timed by itself. The client still spends 1.45 times the CPU of the four writes, much of it on allocation and on growing stacks. |

## The archiver

It sent one command for each cart, and deleted its batches in turn. The archive's keys now have a tag of the cell and 65 ms of dates, so up to 100 carts are one command, and batches run independently.
The price is that a plain `get` of an id no longer finds its row.

| Pace, at 5,500 carts a second on four cores | Oldest cart | Shoppers' p99 |
| --- | --- | --- |
| A batch every 3 ms (one run) | 3.6 s | 121 ms |
| **Twice as fast as the carts came** (three runs) | 4.3 to 4.9 s | 35 to 47 ms |

At 11,000 a second the first pace left the oldest cart 6.5 s old, with a p99 of 861 ms. Archiving adds about 45% to a cart's CPU. While other fleets shared those cores, it caused refusals and elections.

## gRPC

Carts through gRPC are no faster: 2,300 to 3,000 a second from 64 callers on one connection, where Go makes 12,100 to 17,800. A cart is two calls, and the gateway's own code for it only translates. The listener was not profiled for carts.
