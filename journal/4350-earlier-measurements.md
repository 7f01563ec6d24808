# Earlier measurements

[docs/reference/performance.md](../docs/reference/performance.md) had grown to 6,300 words, with runs of some twenty commits, and a reader could not tell which figures still held.
It now has only the latest figure for each target. This entry is that page as it stood, so its targets are those of their time, and "this page" means this entry.

Unless it says otherwise, the machine is a quiet 32-core machine
(virtual, AMD EPYC, 125 GiB, one ext4 disk) whose host has other tenants, and the load runs on it too. [The benchmark](../internal/lab/workload/README.md)
and [the drills](../internal/lab/drill/README.md) define the figures. A rate is *held* if p99 stays within 20 ms for 60 s.

## The release
Three nodes had 12 cores, and one client with blocking calls had the other 20. These are all three runs, at `a661ca9f`, and each passed its checks of the answers.
[Entry 2940](2940-what-all-the-fixes-cost-in-the-end.md) has the command, and [1891](1891-what-the-fixes-cost-over-a-minute.md) has faster runs of older code on another day. **Bold** marks a missed target.

| Figure | In each run | Target |
| --- | --- | --- |
| Writes/s held, with as many reads | **82,598; 94,055; 88,559** | 120,000 |
| Writes per core-second | 11,041; 11,986; 11,730 | |
| Stall at one kill, ms | 15; 16; 12 | 50 |
| Stall at one pause, ms | 73; 77; 78 | 120 |

The rest of this page was measured on earlier commits, which it names.

## Long drills with blocking calls
The client, the failure detector and parts of the store have changed since the later sections of this page were measured, and those sections
used asynchronous calls. This section uses one client with blocking calls. Unless it says otherwise, each figure is from one run of a part of `scripts/performance`
at `be22e76`, with targets enforced. Every run passed its checks of the answers. **Bold** marks a missed target.

### The top rate
| Cell | Writes/s held, with as many reads | p99, ms | Writes per core-second |
| --- | --- | --- | --- |
| 3 nodes on 12 cores, and the client on 12 more | **114,818** (target 120,000) | 19.6 | 16,873 |
| 30 nodes on 24 cores, and the client on 8 | 30,232, on a host that withheld about 2.5 cores | 17.8 | 1,788 |

The runs on three nodes used a machine with Intel processors. During that search, and the first minutes of the first drill below, a few of its other cores ran tests.

### Stalls
These have default settings, and two thirds of those rates: 76,545 writes/s on 3 nodes, and about 20,200 on 30. Times are in milliseconds. The target for a node's return is 50,
for p99 to be normal again 500, and for errors none.

| Nodes | Fault | Rounds | Target | Worst stall | Median | Worst at the node's return | Until p99 is normal, at worst | Errors that callers saw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | Killed | 30 | 50 | **266** | 71 | **177** | **17,678** | **9,336,098** |
| 3 | Killed, at `8f33267` | 19 | 50 | **114** | Under 25 | **125** | **39,650** | **2,746,986** |
| 3 | Paused | 30 | 120 | 98 | 83 | **55** | **1,705** | 0 |
| 30 | Killed | 30 | 50 | **64** | Under 25 | **79** | **2,911** | 0 |
| 30 | Paused | 30 | 120 | 84 | 74 | **75** | 173 | 0 |
| 30 | Cut off silently | 30 | 120 | **129** | 92 | **81** | **15,841** | 0 |
| 30 | A domain goes dark | 30 | 120 | 113 | 79 | **97** | **911** | 0 |
| 30 | Planned stop | 30 | 50 | 37 | Under 25 | **77** | **2,132** | 0 |
| 30 | A needless election | 10 | 50 | **77** | 7 | Under 25 | 174 | 0 |

The host withheld about 6 cores during the cuts, and about 2 during the dark domains.

**A restart on three busy nodes can make the cell refuse calls, once the store is large.** At `be22e76` that began after about three minutes of this load, because the node led before it had rebuilt its Bloom filters.
Now it waits, and the errors begin after about seven minutes. [Entry 672](bugs/672-a-restarted-node-that-led-too-soon.md) has what we know.

### On separate machines
Three nodes and one client each had a virtual machine with 8 cores, and the load was 40,000 writes/s. [Entry 660](660-stalls-and-the-hot-item-on-separate-machines.md) has the command.

| Fault | Each failure's stall, ms | Each return's stall, ms | Errors that callers saw |
| --- | --- | --- | --- |
| Real power loss, 12 times | 109, **125**, 109, 81, 77, 78, 103, 81, 77, 94, 82, 88 | **73**, **71**, 26, **67**, 34, **66**, 35, **78**, 32, and three under 25 | 0 |
| The process is killed, 9 times | **81**, **267**, 27, **102**, and five under 25 | **60**, 25, **252**, 40, **65**, and four under 25 | **1,479** |

Ten minutes with no fault had one needless election there, in which two ranges changed their leader. The target is at most one, and `status` counts that as two. The longest stall was 84 ms, and p99 was 21.1 ms.
Ten minutes on a single such machine, with three nodes on four of its cores at 20,000 writes/s, had no election, and a p99 of 85 ms.

### Overload and sick nodes
These were measured with shorter commands, which their entries give.

| Case | Target | Measured | Details |
| --- | --- | --- | --- |
| One client offers three times what the cell can do | 85% completed; normal within 1 s; prompt failures | 105 to 150% of the given capacity; 0.5 to 0.8 s; **1.0 to 1.3 s at p99** | [692](692-why-an-overloaded-client-collapsed.md) |
| A client on 12 cores is offered three times its target | 85% completed | **38 to 63%** | The same |
| One hot item, on separate machines, through its leader's death | 150,000 decrements/s | **97,000 to 104,000** | [690](690-the-batch-window-and-the-hot-item.md) |
| That item is offered three times as much | 85% completed; other keys' p99 within twice the usual | 89 to 118%; **3.5 to 9 times** | The same |
| A node runs for 10 ms in every 40, at 42,500 writes/s | No refusals; p99 within twice the usual | Met in 9 of 9 rounds | [680](680-why-a-starved-node-still-cost-refusals.md) |

One run of `drill blocking-overload --cores=3` on a single 8-core virtual machine did worse. It completed **71%** of the cell's capacity, and **20%** of the hot item's,
and its generator sent only 65 to 78% of its load on time.

These parts have not been run on the new code: cuts, stops and needless elections on three nodes; 30 kills with the warm-up; `beside-etcd`; and `sick-node` in full on a quiet machine.

### The new client beside the old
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
Three servers on the same 12 cores. These took turns on one machine, three times round. Every run that finished was correct.

| System | Writes/s held, in each run | p99 ms | Writes per core-second |
| --- | --- | --- | --- |
| Cellstone, `4bc7237` | 105,104; 125,063; 124,964 | 16.8 to 18.4 | 21,231 to 23,541 |
| The same with TLS | 105,118; 88,437; 119,685 | 15.9 to 17.8 | 18,814 to 23,440 |
| The baseline, `46362f0` | 65,187; unfinished; 61,917 | 18.0, 18.6 | 7,558; 7,150 |
| Redis 7.0, with weaker promises | 38,072; 39,361; 38,329 | 15.6 to 18.3 | 25,233 to 25,814 |
| etcd 3.7 | Unfinished, all three times | | |

These did the same on another machine, where the rates were lower and less even.

| System | Writes/s held, in each run | p99 ms | Writes per core-second |
| --- | --- | --- | --- |
| Cellstone, `1a196cc` | Unfinished, below 128,700; 62,466; 105,110 | 13.1, 14.7 | 16,028; 23,131 |
| The plain layout of the store, `b1d4465` | 68,437; 44,369; 47,590 | 15.5 to 17.2 | 5,881 to 8,204 |
| etcd 3.7 | Unfinished, below 8,649, 8,365 and 10,216 | | |

*Unfinished* means that our time limit ended the search before any rate was held. So **etcd has no figure from the same run**. It held 9,018
[earlier](#before-the-store-was-rewritten), at 2,279 writes per core-second. Against that, Cellstone's five rates are 6.9 to 13.9 times as high (target 8), and
its writes per core 7 to 10 times (target 6). In the first table it holds 2.8 to 3.3 times Redis's rate (target 2), and Redis still does a little more with each core.

TLS held a median of 16% less, against a target of 15%, and cost 5% more for each write. The runs differ by more than that.

![Latency against load, in steps of 5 s](4350-sweep.svg)

A step of 5 s is far easier than a minute. In these steps Cellstone's p99 was within 20 ms up to 162,000 writes/s, Redis's up to 42,000, and etcd's up to 15,000.

## The other cases
One run each, at `ea94d2e`, with the top rate taken as 125,000.

| Case | Measured | Target |
| --- | --- | --- |
| `soak`: 20 million keys, then 10 minutes | 88,764 writes/s held; p99.9 54 ms; at most 1,905 MB a node, and level | 70%; 100 ms; 2 GB |
| `big`: 10 GiB on nodes held to 1 GiB | At `2e60468`, on cores that other tests were using: every answer was correct, and no node passed 856 MB. It completed 44,593 writes/s, but **did not hold them**: p99 was 389 ms, and 73 calls needed a retry ([1890](1890-large-fleets-and-a-large-store.md)). | 40% |
| `hot`: one item | 105,385 decrements a second through selling out. Through a leader's death 100,922, with a stall of 121 ms and a p99 of 61 ms. | 100,000 |
| `clients`: 2,000, for 8 s, at `9db4ef1` | 77,939 writes/s, against etcd's 4,971; with no hot items 89,533 against 10,193 | 3 times |
| `idle`: one client's median write | 1.07 ms: **1.72** times two round trips and an appending sync, and **2.0** times with an overwriting one | 1.5 |
| `scale`: 30 nodes over 3, saturated | 110%: 292,116 and 266,294 writes/s | 60% |
| `streams`, at 31,700 writes/s | 1.19 times the CPU. At this rate wake-ups are most of it, so that says little. | 2.2 |
| `failover`: three nodes at 84,000 writes/s | Stalls of **175** ms for a kill, and 193 for a pause. etcd, at 6,000 and with its default timers: 950 and 1,249. | 150 and 300 |

![A leader is killed, and paused](5780-failover.svg)

The journal has the runs made while tuning, from [300](300-the-store-again.md) on, and [306](306-the-cases-at-full-size.md) has earlier runs of these cases.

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

## An idle node
Every process of `cellstone dev up --nodes N --batch 0`, the cell controller included, over 30 s, from `/proc/PID/stat` and
`VmRSS`. The cells were new and empty. Commit `137d81e`.

| Nodes | Share of a core | Resident memory |
| --- | --- | --- |
| 3 | 0.60 to 0.73% | 37 to 39 MiB |
| 38 | 0.57 to 0.97% | 34 to 43 MiB |
| Target | under 2% | under 64 MB |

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
Six nodes on ten cores and one disk, at commit `f8f8941d`. One run.

```sh
cellstone drill repair --light-record --only node --data 400MiB --nodes 6 --domains 3 --rate 10000 --record-rate 500 \
  --duration 10s --node-flag=--audit-every=6h
```

| Rebuilt | From the verdict until whole | p99 before | p99 during | In the worst second |
| --- | --- | --- | --- | --- |
| 423 MiB | 8.1 s | 15.4 ms | 14.7 ms | 16.1 ms |

The target is a p99 within twice its usual value. It was missed on a machine that was [short of CPU](3351-copying-a-large-range-in-pieces.md#measured).
By default, the verdict comes a minute
after the node falls silent; the drill shortens that.

## An hour of failures
`cellstone drill churn --light-record --duration 1h --record-rate 200`: six nodes and their load, at 2,000 writes/s, on one separate 8-core machine.

| Commit | Kills | Cuts | Verdict | Worst stall, ms (target 300) |
| --- | --- | --- | --- | --- |
| `f510cad` | 844 | 2,532 | Passed | **773** |
| `ddede11` | 769 | 2,307 | Passed | **1,223** |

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

## Between regions
Three cells of three 2-core machines, with round trips of 80 ms and 0.1% of packets lost, at 3,300 writes/s: about two thirds of
what they hold. One run each, with packets of up to 60,000 bytes, which flatters TCP. The
[journal](103-three-regions-on-separate-machines.md) has the faster runs, which miss, and the bug that these found.

| | Measured | Target |
| --- | --- | --- |
| Lag p99, in acknowledgments | 383 ms | 500 ms |
| Write p99 with the link well, saturated and dead | 16.1, 15.6 and 12.7 ms | 20 ms |
| A failover, after a region lost its power | 9.8 s | 20 s |

## New standbys and streams

Real processes on one machine of 32 cores, 80 ms apart, with files in memory unless a row says otherwise. Each row is one run of
`go test -tags e2e -run - -bench NAME -benchtime 1x ./internal/lab/streambench`, at commit `f8f8941d`. Journals [3881](3881-what-an-idle-range-costs.md) to
[3883](3883-backfills-repair-and-narrow-links-measured.md) have the flags, and [3452](3452-workers-carry-a-large-span.md) a model of a full cell. **Bold** marks a missed target.

| | Measured | Target |
| --- | --- | --- |
| A backfill of 3 GiB between cells of 6, from its start until the copy is the standby | **170 MiB/s** | 200 |
| Of 2 GiB between cells of 3 | 106 MiB/s | |
| Of 1.5 GiB between cells of 6, beside 80,000 writes/s that begin at the failover | 67 MiB/s; checkout's p99 was **1 s** | |
| Lag p99 of two streams of 40,000 writes/s each, on cells of 3 with TLS and a disk | 472 ms | 500 |
| Writes per core-second in that run | **14,200** | 25,000 |
| Lag p99 at 100,000 writes/s each, on cells of 6 | **724 ms** | 500 |
| At 200,000 each | **The cells were overloaded, and the streams fell behind** | 500 |
| With 15 idle tables, at 1,000 each | 332 ms | 500 |
| With 450 ranges on three nodes, at 1,000 each | **568 ms** | 500 |

While a stream is busy, each of its idle ranges takes 5 to 20 small log entries a second. A longer `--stream-interval` makes that fewer, and the lag longer.

## The change feed
These are three runs of 8 s, at 100,000 writes/s with as many reads, on one cell of three nodes. [Entry 4041](4041-what-a-change-feed-costs.md) has the command. **Bold** marks a missed target.

| The table has | Writes per core-second (target: within 10%) | From acknowledgment to delivery, p50 in ms | p99 (target 100) | Changes/s when catching up |
| --- | --- | --- | --- | --- |
| No feed | 41,536; 41,943; 43,739 | | | |
| One consumer in Go | **31,969; 32,068; 35,172** | 14; 13; 13 | **142**; 44; 51 | 936,000 to 1,076,000 |
| One consumer over gRPC | **31,521; 30,062; 30,910** | 15; 15; 14 | **155; 102**; 78 | 398,000 to 443,000 |

In one run, a feed and its consumer lowered the top rate by 22%.

## Carts

`FLAGS="--duration=4s --flash-stock=700000" scripts/carts-performance mixed held dead flash` runs [the benchmark](../internal/lab/workload/README.md#carts) on nine cells of three nodes, in three regions 80 ms apart.
They share one machine of 32 cores with the callers, who begin 2,000 carts a second. The figures are the ranges of three runs, and every answer was right.

| | Measured | Target |
| --- | --- | --- |
| Placed inside their cell: held first; with deep stock; all | 100%; 99.97 to 100%; 49.0 to 50.8% | 100%; 99%; 45% |
| p99 of such a cart; of placing a held one | 16 to 19 ms; 13 to 14 ms | 25 ms |
| p99 with a fetch | 318 to 323 ms | 450 ms |
| Placed while a cell is dead: with deep stock; all | 99.0 to 99.2%; 84.9 to 85.4% | 98%; 85%, **missed** in one run |
| The longest that a cell's callers then placed nothing | 0.43 to 0.49 s | 1 s |
| A dead cell's plain keys take writes, with `--failover-after 5s` (one run) | 8.8 s | 12 s |
| A flash item, with four shards a cell | 50,000 to 61,000 units/s, and exactly its stock | |
| The same in three cells on separate machines (one run) | About 520,000 units/s for 16 s, and exactly its 9 million. The last units waited for standbys that were far behind, so the whole sale made 224,000/s. | 500,000, **missed** |

Sales this short sell out few items. Where many do, fetches need recalls: p99 was 519 ms in one run of the row `scarce`, with three cells and 500 carts a second.

Three Go benchmarks in `cmd/cellstone` give the rest. They need `-tags e2e`, and ran three times each, with three cells and their callers on four cores.

| | Measured | Target |
| --- | --- | --- |
| `BenchmarkCPUOfACart`: the servers' CPU for a local cart of three lines, at 10,000 a second | 148 to 164 µs, which is 0.84 of its four separate writes. Its order alone costs 0.79 of them. | 0.5, **missed** |
| The client's CPU for it | 74 to 76 µs, against 51 to 53 | |
| `BenchmarkArchiver`: one shard takes 5,500 carts a second for 20 s, with `--keep 1s` | Its oldest cart is then 4.3 to 4.9 s old. p99 is 35 to 47 ms. | It stays bounded. |
| `BenchmarkCarts`: carts a second from 64 callers, through Go; Redis; JSON; gRPC | 12,100 to 17,800; 8,800 to 11,800; 3,700 to 4,200; 2,300 to 3,000 | |

## Jobs and loans

```sh
cellstone drill task-failover --only submit --duration 1m
cellstone drill cell-jobs --only submit --duration 1m
cellstone drill loan --only lend --nodes 26 --batch 12
cellstone drill task-failover --rounds 3
```

**This machine was not quiet:** these ran on 20 of its cores, with a load average of 40 to 400 from other work. Checkout ran at 100 to
2,000 writes/s, and at 2,000 for the first three rows. In the two large runs it was starved, with a p99 of 3.6 and 20 s.

| | Measured | Target |
| --- | --- | --- |
| From submission to a running process, p50 and p99, of 1,200 jobs in a minute | One cell: 66 and 107 ms. Three regions: 104 and 185 ms. | p99 1 s |
| 26 of 114 nodes, full of batch work with 10 s of grace, confirm orders | 17.2 and 17.5 s | 60 s |
| They run batch work again | 14.7 and 14.3 s | 60 s |
| A task runs again after its machine or agent fails | 13.7 to 15.4 s | 30 s |
| The same, for a domain with the scheduler, whose successor then dies | 14.8 to 18.0 s | 30 s |
| The same, for a cell, from the failover command | 24.3 to 26.2 s | 30 s |
| A frozen machine's task outlives the thaw, at most | 117 to 185 ms; 728 ms with the fleet on two busy cores | |

On the quiet machine, at `f7432af` and 2,000 writes/s, one run each: the loan took 13.5 s and its return 11.7 s, with checkout's p99 at 635 ms, and
submission over three regions had a p99 of 350 ms.

The last four rows give the range over the runs in [the journal](241-what-the-job-drills-found.md).

## Overload
```sh
cellstone drill overload --cores 2
cellstone drill midnight
cellstone drill stampede --only cell --capacity 9157     # and --only region
```

### Known misses
Cellstone does not yet meet these targets. A drill that misses one says "a known miss", sets `known_miss` on the figure in
its JSON, and still has `targets_met` false. A failed check of safety or progress fails the drill, as it always does.

| Drill | Target | Measured |
| --- | --- | --- |
| `overload` | p99 within 100 ms, for what is admitted and for the others beside a hot item or a greedy table | 254 to 557 ms for what is admitted, on [two cores of a busy machine](3802-overload-with-paced-rounds.md) |
| `overload` | At five times its capacity, a cell completes 85% of that capacity. The drill reports this as a plain miss. | 78 to 162% in [eight runs](3802-overload-with-paced-rounds.md) on a busy machine, of which one missed. This is [review-1893](../docs/known-issues.md#review-1893) |
| `overload` | Beside a greedy table, 85% of the capacity is completed, and the others keep 95%. The drill reports these as plain misses. | 79 to 145% in the same runs, where the others kept 81 to 99.7%. Each missed twice. This is review-1893 too |
| `overload` | Beside a hot item, 85% of the capacity is completed, and p99 is normal again within 2 s | 83%; 2.7 s |
| `midnight` | p99 within 50 ms in all | 148 and 254 ms |
| `overload`, `midnight` | The capacity is at least 75% of the most that was completed however late | 56 to 75% |
| All three | No node grows by more than 256 MiB in a scenario | 324 MiB in one run of `overload --only five-times --capacity 15000`. A run that had first searched for the capacity, and so filled the caches, grew by 20 MiB. |
| `stampede` | Each neighbor keeps 95% of its traffic, and 90% with a rack dark, with p99 within twice its usual | 78 to 97%; 87 and 99.9%; 4.3 to 9.6 times |
| `stampede` | The lost cell's traffic is served in full within 30 s | Never; 44 and 57% on average |
| `stampede` | The excess is refused within 100 ms, and 98% is served in the end | 311 to 1,016 ms; 89 to 100% |


### The runs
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
