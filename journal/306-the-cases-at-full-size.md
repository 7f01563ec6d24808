# The cases at full size

[The tables](../docs/reference/performance.md) have the latest runs. This is what went wrong on the way.

## A node outgrows its memory
`big` holds each node to 1 GiB with a cgroup, and loads 10 GiB. The first 20 GB of the three copies took a minute and a half, and the next 16 took six more. Then the kernel
killed two nodes half a minute apart, each with 1,025 MiB of its own, and the cell had no majority. So `--memory` does not bound all that grows with the
data, whatever 300 says. We have no profile yet. The suspects are the filters and the indexes of tables and blob files. No smaller run had shown it.
The cause was neither: see [1086](bugs/1086-a-node-outgrew-its-memory.md).

## Searches that we cut short
We gave etcd's search 190 s, and then 300. A hold that fails late costs most of a minute, and etcd's probes pass at rates well above what it can hold, so all six
searches ended with no figure. One of the baseline's and one of ours did too. Give a search no limit.

## A search is noisy
The same store held 62,466 and 125,063. A probe of 3 s that meets one bad moment sends the search down, and it never comes back up. Three runs cannot
show a difference of 15%, which is what we asked of them for TLS. The cost of each write is steadier.

## Earlier short runs
| Case | Commit | Measured |
| --- | --- | --- |
| `top` | `f7432af` | 13,957 writes/s against etcd's 2,979, on a disturbed host |
| `idle` | `9db4ef1` | 1.06 ms: 1.45 times two round trips and an appending sync, and 1.97 times with an overwriting one. |
| `streams`, at 40,000 writes/s | `9db4ef1` | 0.98 times the CPU |
| `scale` | `9db4ef1`, `ddede11` | 51%, then 78%: 189,484 and 243,584 writes/s |
| `hot`, offered 150,000 a second | `9db4ef1`, `ddede11` | 89,091, then 136,031 decrements a second, with refusals. A leader's kill stalled it 9.9 s, then 85 ms. |
| `failover`, at 100,000 writes/s | `ddede11` | Stalls of 92 ms for a kill, and 202 for a pause |
