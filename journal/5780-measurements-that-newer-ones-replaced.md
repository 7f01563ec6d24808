# Measurements that newer ones replaced

docs/reference/performance.md had grown into a record of every run since the first store. It now has only the newest figure of each kind. These are the
runs that it no longer has, as it gave them, so "now" means the time of the commit that a section names. Unless a section says otherwise, the machine was a quiet virtual one with 32 cores.
**Bold** marks a missed target. Runs that have entries of their own, such as [1891](1891-what-the-fixes-cost-over-a-minute.md) and [1893](bugs/1893-an-overloaded-cell-completes-too-little.md), are not repeated.

## Blocking calls at `be22e76`
Three nodes on 12 cores, with the client on 12 more, held **114,818** writes/s, at a p99 of 19.6 ms and 16,873 writes per core-second. That machine had Intel processors.
During that search, and the first minutes of the drill of kills, a few of its other cores ran tests.

At `8f33267`, 19 kills on three nodes had a worst stall of **114** ms and a median of under 25. The worst at a node's return was **125** ms, p99 took up to **39,650** ms to be normal again, and callers saw **2,746,986** errors.
[672](bugs/672-a-restarted-node-that-led-too-soon.md) explains the errors of both commits.

## The new client beside the old
Three nodes had 12 cores, and the load had 12 more. Each of the three runs lasted 30 s, with a read for each write.

```sh
taskset -c 0-11 cellstone dev up --cells 1 --nodes 3 --batch 0 --detach
taskset -c 12-23 cellstone bench checkout --mode blocking --rate 80000 --duration 30s --patience 5s
```

| Load | Before, at `49d7794` | After, at `9481c9e` |
| --- | --- | --- |
| Blocking, 80,000 writes/s: p99 | 3.8, 13.4 and 13.8 s. The client collapsed, so the answers could not be checked. | 10.6, 10.8 and 15.7 ms, with no errors |
| Asynchronous, 100,000 writes/s: p99 | 19.6, 15.0 and 19.8 ms | 8.1, 8.4 and 8.7 ms |
| The same: writes per core-second | 21,193, 23,605 and 21,939 | 21,446, 20,723 and 20,291 |

## Beside etcd and Redis
In the runs of `4bc7237` that the manual gives, the baseline `46362f0` held 65,187 and 61,917 writes/s, with a p99 of 18.0 and 18.6 ms, and 7,558 and 7,150 writes per core-second. Its second run was unfinished, and so were all three of etcd's.

These took turns on another machine, where the rates were lower and less even.

| System | Writes/s held, in each run | p99 ms | Writes per core-second |
| --- | --- | --- | --- |
| Cellstone, `1a196cc` | Unfinished, below 128,700; 62,466; 105,110 | 13.1, 14.7 | 16,028; 23,131 |
| The plain layout of the store, `b1d4465` | 68,437; 44,369; 47,590 | 15.5 to 17.2 | 5,881 to 8,204 |
| etcd 3.7 | Unfinished, below 8,649, 8,365 and 10,216 | | |

*Unfinished* means that our time limit ended the search before any rate was held. Against etcd's 9,018 below, Cellstone's five rates are 6.9 to 13.9 times as high (target 8), and
its writes per core 7 to 10 times (target 6). At `4bc7237` it held 2.8 to 3.3 times Redis's rate (target 2).

At `ea94d2e`, the case `failover`, with three nodes at 84,000 writes/s, stalled for **175** ms at a kill and 193 at a pause. The targets were then 150 and 300.

![A leader is killed, and paused](5780-failover.svg)

## Before the store was rewritten
Three servers on the same 12 cores, at commit `137d81e`. Every run was correct.

| System | Writes/s held | p50 ms | p99 ms | p99.9 ms | Cores used | Writes per core-second | Best 3 s probe |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cellstone | 53,526 | 5.6 | 17.9 | 31.7 | 8.8 | 6,116 | 73,400 |
| Cellstone, again | 52,219 | 4.8 | 16.1 | 30.1 | 8.6 | 6,097 | 80,000 |
| etcd 3.7 | 9,018 | 4.3 | 16.8 | 43.3 | 4.0 | 2,279 | 19,200 |
| etcd, committing every 10 ms | 7,811 | 4.3 | 16.3 | 38.1 | 3.9 | 1,979 | 23,800 |
| Redis 7.0, with weaker promises | 22,570 | 3.5 | 6.3 | 7.9 | 1.3 | 17,400 | 73,800 |

The target is twice etcd's rate. Cellstone's lower run is 5.8 times etcd's higher one, and 2.2 times etcd's best probe.

Do not read this as a win over Redis. It ran once, its holds failed on bursts of latency that we did not trace, and it
does nearly three times the writes for each core.

```sh
go run -C bench . --systems cellstone --start-rate 80000
go run -C bench . --systems etcd --start-rate 20000    # and with --etcd-flag=--backend-batch-interval=10ms
go run -C bench . --systems redis --start-rate 50000
```

## Thirty nodes on one machine
```sh
cellstone dev up --nodes 30 --domains 5 --batch 0 --detach
cellstone bench checkout --find-max --start-rate 10000
```

| Commit | Writes/s held | p50 ms | p99 ms | Cores used | Writes per core-second | |
| --- | --- | --- | --- | --- | --- | --- |
| `52f9554` | 2,550 | 4.1 | 14.7 | 16.5 | 155 | The host withheld about 2.2 cores. Started from 40,000. |
| `7917678` | 4,813 | 7.3 | 18.6 | 19.6 | 246 | The host withheld about 0.5. |
| `ddede11` | 46,533 | 7.6 | 17.8 | 17.6 | 2,645 | Held for 20 s only. |

The first two are a tenth of what three nodes then held on 12 cores. These rates set the load for the drills below, and say nothing
about thirty machines. They may also be too low: at 4,788 writes/s the `calm` drill, below, had a p99 of only 5.6 ms, and we
do not know why the two differ. The [journal](081-timing-failover.md) has six short runs that looked for the reason.

## Elections
Thirty nodes in five domains, at 31,000 writes/s, which is two thirds of what they now hold. Leaders were handed back after 1 or 2 s,
to shorten the rounds. Every drill passed its checks, but **the worst rounds miss their targets**: 5 of these 15 worst stalls do, and the
[journal](303-stalls-at-the-new-rate.md) has what we know of why. Each cell has the worst stall in ms, the median, and the time until p99 < 20 ms.

```sh
cellstone drill failover --light-record --nodes 30 --domains 5 --rate 31000 --record-rate 500 --rounds 10 --duration 2s --node-flag=--steady-after=1s
```

| Fault, at `8fcca95` | Target | First run | Second | Third |
| --- | --- | --- | --- | --- |
| Killed | 150 | **151**, 106, 191 | 127, 84, 1,140 | 113, 93, 1,410 |
| Paused | 300 | **409**, 180, 1,240 | 214, 180, 1,108 | 190, 176, 767 |
| Cut off silently | 300 | 194, 181, 1,193 | 198, 180, 635 | **373**, 189, 432 |
| A domain goes dark | 300 | 218, 192, **3,698** | 196, 189, 1,205 | **397**, 189, 480 |
| Planned stop | 50 | 39, 34, 1,794 | 27, under 25, 1,227 | **271**, under 25, **2,037** |

Earlier commits, some on a host that withheld CPU:

| Fault | Target | `ddede11` | `9377243` | With lateness logged |
| --- | --- | --- | --- | --- |
| Killed | 150 | **152**, 84, **2,001** | 119, 92, 1,959 | |
| Paused | 300 | **1,768**, **393**, **5,643** | **1,529**, 215, **5,726** | 196, 189, 404 (7 rounds) |
| Cut off silently | 300 | **510**, 200, **3,108** | 226, 194, **5,618** | |
| A domain goes dark | 300 | | **1,986**, 209, **3,148** | 219, 192, **4,017** |
| Hung disk | 2,000 | | 145, 138, 607 | |
| Planned stop | 50 | | **95**, under 25, **2,425** | |

The same at 3,200 writes/s, two thirds of what they held at commit `9ee23e3`, with default settings:

```sh
cellstone drill failover --light-record --nodes 30 --domains 5 --rate 3200 --record-rate 500 --rounds 10 --only kill,pause,cut
cellstone drill failover --light-record --nodes 30 --domains 5 --rate 3200 --record-rate 500 --rounds 10 --only dark-domain,hung-disk,stop
```

| Fault | Worst stall, ms | Target | Until p99 < 20 ms, at worst (target 2,000) | Every round's stall |
| --- | --- | --- | --- | --- |
| Killed | 33 | 150 | 32 | 25, 29, 33, and seven under 25 |
| Paused | 179 | 300 | 266 | 166, 166, 166, 170, 175, 160, 157, 179, 168, 126 |
| Cut off silently | 169 | 300 | 367 | 155, 165, 169, 157, 167, 159, 168, 118, 157, 155 |
| A domain goes dark | 288 | 300 | 448 | 169, 177, 177, 178, 177, 177, 177, 288, 169, 176 |
| Hung disk | 154 | 2,000 | 227 | 91, 137, 106, 114, 127, 130, 114, 118, 128, 154 |
| Planned stop | under 25 | 50 | 0 | All under 25 |

The longest stall while a node came back was 51 ms. A stall counts from when a write is due, and at this rate a range gets
only about 40 a second, so a stall can be some tens of milliseconds shorter than the time without a leader.

An earlier run had three rounds, at 1,695 writes/s with `--node-flag=--steady-after=2s`, at commit `52f9554`. In the table's
order, its worst stalls were under 25, 167, 169, 180, 113 and under 25 ms.

## Slow is not dead
Thirty nodes in five domains, three rounds of 4 s pauses, at commit `52f9554`. No node was called dead, and no byte was copied.

```sh
cellstone drill slow-nodes --nodes 30 --domains 5 --rate 1695 --rounds 3 --only 3-percent,10-percent --node-flag=--dead-after=1m
```

| Paused | Longest stall, ms | Until p99 < 20 ms | p99 of ranges with no paused replica, ms | Their longest stall, ms |
| --- | --- | --- | --- | --- |
| 3% | 100, 177, 273 | 202, 226, **7,009** | 3, 3, 4 | <25, <25, **273** |
| 10% | 156, 166, 168 | 225, 233, 206 | 3, 3, 3 | <25, <25, <25 |

In the round in bold, a range with no paused replica stalled, and p99 took 7 s to settle. We did not find out why.

## Needless elections
Ten minutes with no fault and default settings, at commit `7917678`. The two ran at once, on different cores.

```sh
taskset -c 0-29 cellstone drill calm --light-record --duration 10m --record-rate 200 --nodes 30 --domains 5 --rate 4788
taskset -c 30,31 cellstone drill calm --light-record --duration 10m --record-rate 200
```

| Cell | Writes/s | Elections | p50 ms | p99 ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- |
| 30 nodes and their load on 30 cores | 4,828 | 0 | 2.4 | 5.6 | 122 |
| 6 nodes and their load on 2 cores | 2,017 | 3 | 17.9 | 173 | 489 |

At `ddede11`, the second run was repeated on two cores of a separate machine whose other six were overloaded. It had 8 elections, and a p99 of 35 ms.

The two searches above, which load a million items and overload the cell on purpose, ended with 35 and 17 elections.

## Repair
Ten nodes in five domains, with 1 GiB on each, at commit `52f9554` and 1,695 writes/s. One run.

| Rebuilt | From the verdict until whole | p99 before | p99 during | In the worst second |
| --- | --- | --- | --- | --- |
| 1,031 MiB | 18.3 s | 2.8 ms | 6.0 ms | 10.4 ms |

The target is a p99 within twice its usual value. At 2.1 times, it was missed.

## An hour of failures
At `f510cad`, the drill `churn` passed with 844 kills and 2,532 cuts. Its worst stall was **773** ms.

## Power loss
On separate virtual machines, whose power cuts drop whatever was not synced: six one-core servers in three domains, and a
client. Commit `bc85880`. One run.

```sh
cellstone node run --insecure --name n1 --domain rack-1 --data-dir /data --listen 0.0.0.0:7400 --advertise HOST:7400 --join FIRST:7400
cellstone cell init --addr FIRST:7400 --nodes 6
cellstone drill record --addr FIRST:7400,... --rate 400 --duration 95s &
cellstone bench checkout --addr FIRST:7400,... --rate 500 --items 5000 --duration 95s
```

There were seven cuts: two single nodes, a domain, all six servers, all six again half a second into their recovery, and
all six twice more with their disks slowed to 100 operations a second. A second cell shared the machines and the cuts. It
was built with a planted bug, `early-ack`, which acknowledges before the sync.

| Build | The record | The checkout's books |
| --- | --- | --- |
| As shipped | Passed: 43,392 calls | Correct: 11,518 orders read back |
| With the bug | Passed, so it missed the bug: 44,045 calls | **Caught**: 653 wrong stocks, and 6 items that did not add up |

The record had too few writes in the moments before the cuts. It now has about five times as many, and has not been run under real power loss since.

After the store was rewritten (`9377243`), three nodes on one separate machine lost their power together six times, once while recovering,
at 6,000 writes/s and with small logs and memtables. The record passed, with 89,816 calls, and the books were correct, with 101,838 orders.

## Overload and stampedes
These runs were made while the drills gave each node `--memory=512MiB` and took that as the target for memory. That and the
drills' share of the cores have since been [restored](572-restoring-weakened-tests.md), and the runs have not been repeated.

**These are not from a quiet machine, and many targets were missed.** The drills had 12 cores and disks in memory. The other 20 cores were
overloaded, which changed the speed of these by nearly a factor of two. Each row is one run, and all passed their checks.
The builds are A, at about `498744f` but without `0583006`; B, at about `f9f6c2d`; and C, which is B with smaller pages for a slow standby.

| `overload`, A; capacity 59,637 writes/s | Completed (target 85%) | p99, ms (100) | After the first second | Normal again, s (2) | MiB (512) |
| --- | --- | --- | --- | --- | --- |
| Twice | 100% | **131** | 98 | 0.2 | 421 |
| Five times | 104% | **197** | 94 | 0.8 | 429 |
| Rude clients | 90% | **139** | 119 | 0.2 | 431 |
| A hot item; the others kept 96.5% | **83%** | **262**, for the others | 188 | **2.7** | 437 |
| A greedy table; the others kept 99.4% | 98% | **213**, for the others | 188 | 0.2 | 444 |

`midnight`, B, with a capacity of 94,567: no request failed. p99 was 39 and 43 ms in the first 2 s, and **148** and **254** in all (target 50).
Both capacities were low beside the most that was completed however late: 75% and 63% of it.

These runs of `stampede` were made before it [checked its peak and flooded the new homes](bugs/1501-the-stampede-drill-checks-its-premise.md), and have not been repeated. A neighbor under 90% now fails the drill.
It had six cells of one core each. Their capacity is the median of five probes, which ran from 5,724 to 15,627.

| One cell is destroyed | Worst neighbor kept (95%) | Times its usual p99 (2) | Lost traffic served (all, in 30 s) | Kept with a rack dark (90%) | Whole again under load, s |
| --- | --- | --- | --- | --- | --- |
| A | 96% | **4.3** | **57%** on average, and never all | 99.9% | 49 |
| B | **91%** | **9.6** | **44%** on average, and never all | **87%** | 45 |

| Two cells are lost | Worst neighbor kept (95%) | And as they returned | Times its usual p99 | p99 of a refusal, ms (100) | All served, s after the return | Served in the end (98%) |
| --- | --- | --- | --- | --- | --- | --- |
| A | 97% | **94%** | **6.3** | **524** | 42 | 100% |
| B | **84%** | **78%** | **8.0** | **1,016** | 38 | **89%** |
| C | **89%** | **91%** | **5.8** | **311** | 44 | 99.9% |

No lease was lost. The load stayed on until the fleet had settled. In C that took nearly all of the 3 minutes that the drill allows.
[Without admission](263-with-the-protections-off.md#a-region-without-admission), the region never got its spans back.

**One run on the quiet machine failed** (`56e3706`, `--only cell`, seed 3266476795, three cores for each cell). Three minutes after the dark rack, with the load on, a standby was
still being backfilled, and the drill gave up. Our time limit then ended it before it had checked its record or printed its figures.

With cells of 30 nodes (B, `--only cell --nodes 30 --cores -1 --capacity 300`), the drill passed, no lease was lost, and the fleet was whole after 39 s.
That shows nothing about speed: 192 nodes filled the 12 cores, and the generator sent only 46% of its load on time.
