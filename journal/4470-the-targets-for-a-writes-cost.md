# The targets for a write's cost: final figures

- Date: 2027-01-09. Status: current. It follows [3803](3803-the-nodes-targets-for-speed.md) and [3844](3844-the-edges-targets.md), and changes no code.
- Repeat: `taskset -c 0-11 cellstone dev up --detach --cells 1 --nodes N --batch 0`, and then `taskset -c 12-31 cellstone bench checkout --mode blocking --rate R --duration D --json`

The machine had 32 virtual cores and ran nothing else, but **its host often withheld cores.** *Withheld* is the time that all its cores waited during a whole run, which held several cases, so we cannot tell which case it hit.
Keys were uneven, syncs real, and one process made the load. Runs of 30 s or more had 1,000,000 items, and shorter ones 200,000, or 100,000 for the full node and 1,000 for one caller. Every run that finished had only right answers. Three were cut off, as noted.

| Set | Code | Seconds withheld in each run |
| --- | --- | --- |
| A | `133c789d`, in turn with the release, `4cc6361b` | 219; 412; 508 in 170 s. The release: 800; 0.1; 128 in 75 to 105 s. |
| B | `133c789d` | Full node: 43; 18; 4 in 66 s. Large store: 822; 335 in 340 s. |
| C | `ae8025c7` | Rates and TLS: 1.6; 0.5; 1,868. Listeners and other systems: at most 0.3. |

## Every target

| Case | Target | Measured | Verdict | Profile |
| --- | --- | --- | --- | --- |
| 3 nodes at 100,000/s: writes per core-second | 50,000 | A, 60 s: 26,800; 31,300; 31,700. C, 12 s: 37,400; 43,800; 32,500. The release, 30 s: 10,900; 23,600; 21,000. | **Missed by 25 and 12%** in the quiet runs, and by 37% or more over 60 s | As in the next row |
| 3 nodes: rate held | 250,000 | None of those [below](#three-nodes) was held. 80,000 had been [for 20 s](3803-the-nodes-targets-for-speed.md#at-80000-writes-a-second). | **Missed by over 60%** | Flat at 200,000: system calls 9 to 13%, and copying, prefetching, futexes and the memtable's search 3 to 5% each |
| 30 nodes at 150,000/s for 60 s | Held, at 25,000 | A: 25,800; 20,900; 22,200, with p99 of 20.9; 1,794; 2,556 ms, and 0; 394,107; 897,775 errors. The release at 44,000/s for 12 s: 4,000; 3,800; 3,900, with 2,294; 18.2; 36.4 ms. | **Not held,** by 0.9 ms at best. The cost **missed by 16 and 11%** twice. Two quiet runs at `57a85239` met both. | None. In the two bad runs, the generator itself was as late as the p99. |
| 30 nodes at 20,000/s: cores | 2.5 | A, 8 s: 2.12; 3.51; 4.20. The release: 11.0; 11.4; 11.3. | Met once, and **missed by 40 and 68%** | None |
| Two cells of 3 with TLS and streams, at 80,000/s | 25,000 | C, 12 s: 16,100; 16,200, with p99 of 21.9; 32.6 ms. The starved run completed 19,600/s, at 7,100. | **Missed by 35%** | The kernel 33%, Go's runtime 15%, `store` 9%, `eval` 6%, and TLS with its cipher 3% |
| A write and its read through Redis, µs | 130 | C, 6 s on four cores: 137; 123; 120. The Go client: 40; 33; 36. | Met twice, and **missed by 5%** once | |
| Through gRPC, and JSON | 200 | 273; 266; 275, and 244; 228; 275 | **Missed by 33 to 38%, and 14 to 38%** | [Flat, on earlier code](3842-callers-are-woken-together.md) |
| One caller on an idle cell: median, ms | 1.1 | A, 2 s: 3.58; 0.86; 1.09. The release: 3.47; 0.88; 2.06. | Met twice, and like the release | |
| The worst of 20 stalls on 3 nodes: kill, and pause | 40 and 90 ms | Under 25, and 84, with at most 30 on return and no errors. That is **one** round of `drill failover` at 66,000/s, at `ae8025c7` on a quiet host. | **Not shown.** [Faults in quick succession](3803-the-nodes-targets-for-speed.md#stalls) missed by up to 18 and 137 ms when quiet. | |
| The same on 30 nodes | The same | Not repeated | Met earlier in 13 of each | |
| 10 GiB on nodes with `--memory 1GiB` | Half the top rate, held | B: about 50,000/s were completed. In the last four seconds that we have of each run, p99 was 61 to 84 ms, and 32 to 63, with no errors. | **Not held.** **Answers were not audited.** | Flat: the kernel's task switches and wake-ups 13 to 16%, and compactions' blob references and compression 5 to 6% |
| A full node, scaled down: its cost over an empty one's | 1.3 | B, 40,000/s for 15 s: 1.35; 1.27; 1.295. p99 was 50; 25; 23 ms, against 34; 31; 28 when empty. | Met twice, and **missed by 4%** once | None |
| Five times the rate | 85% in five runs, and others keep 95% | No new figure | Still [missed in one and two runs of eight](3802-overload-with-paced-rounds.md) | |

The full node had a million orders of 1,000 bytes in 12 ranges. Only `--split-size` was divided by 450, and `--steady-after` was 2 s. It made 17,800; 16,500; 15,200 writes per core-second, and the empty one 24,000; 21,000; 19,700.

## Three nodes
The rates of set C ran one after another on one cell, each beginning at once. The third run completed between 18,000 and 78,000 writes/s with a p99 of over 11 s, and says only that the host was starved.

| Offered | Completed | Per core-second | p50, ms | p99, ms | Errors | Cores of 12 |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 for 12 s | All | 37,400; 43,800 | 9.9; 10.5 | 25.7; 21.4 | 0 | 2.7; 2.3 |
| 150,000 for 10 s | 142,000; 150,000 | 28,900; 38,500 | 17.9; 11.1 | 569; 175 | 550,173; 11,860 | 4.9; 3.9 |
| 200,000 for 8 s | 198,000; 194,000 | 30,900; 35,200 | 15.7; 13.2 | 195; 346 | 121,167; 235,950 | 6.4; 5.5 |
| 250,000 for 6 s | 163,000; 203,000 | 42,500; 49,300 | 231; 74 | 578; 430 | 2,008,639; 1,344,905 | 3.8; 4.1 |
| Set A: 100,000 for 60 s | 93,000; 100,000; 98,000 | 26,800; 31,300; 31,700 | 14.6; 11.8; 12.9 | 4,063; 24.2; 1,655 | 2,865,229; 0; 819,821 | 3.5; 3.2; 3.1 |
| The release: 100,000 for 30 s | 35,000; 100,000; 97,000 | 10,900; 23,600; 21,000 | 1,786; 5.5; 9.0 | 14,418; **12.9**; 1,884 | 4,267,224; 0; 548,935 | 3.2; 4.3; 4.6 |

**On three nodes a write became cheaper, but slower, and the rate held did not rise.** In quiet runs the release took half as long at the same rate, on 1.6 to 1.9 times the CPU.
Paced rounds spend half of the 20 ms before any burst does. At 250,000 two thirds of the cores were idle, so total CPU is not the limit. The one generator was 320 to 430 ms late there, and we did not separate its limit from the nodes'.

## Other systems, in turn
`go run -C bench . --systems S --rate R --duration 8s --items 200000`, with `--modes async` for Cellstone, since its first version has no other. Each rate is near what that system had held before. None was searched for.

| | Offered | Writes per core-second | p99, ms |
| --- | --- | --- | --- |
| `ae8025c7` | 60,000 | 36,595; 36,623; 38,017 | 11.8; 13.0; 12.7 |
| `46362f0` | 60,000 | 8,865; 8,952; 8,903 | 11.1; 10.4; 9.8 |
| etcd | 9,000 | 2,280; 2,294; 2,318 | 10.0; 7.6; 7.6 |
| Redis, afterwards on a fresh machine of the same kind | 35,000 | 24,575; 25,082 | 6.9; 7.5 |

TigerBeetle was not run again, because `bench` has no driver for it. It had made 61,700 to 65,400 writes per core-second at 100,000/s, with a p99 of about 200 ms, and storing only a digest of each order.

## What went wrong
- We allowed `--case big` 330 s, and it took about 270 s to reach the measured minute. Both runs were stopped, 41 and 58 s into it, before their totals, audit and restart. Allow ten minutes.
- We allowed `drill overload --only five-times,greedy-table --cores 2` 170 s, and stopped it as it read the keys back, before its report. Allow four minutes, or give `--capacity`.
- We had hoped that a profile would show one small change that closes a miss. In the quiet runs no function of ours took over 4%, so we tried none.

## What was not built
- **Merges in real cells.** They would make [some old disks unrecoverable](3352-ranges-that-merge.md#what-is-missing).
- **Several loops in a process.** Each would need a log and rounds of its own, and so would save little over several processes.
- **A smaller design for admission.** [Its window was tuned](3802-overload-with-paced-rounds.md), and it has as many constants as before.
- **An HTTP/2 server of our own.** It might save [a third of gRPC's cost](3842-callers-are-woken-together.md), but every defense against floods would be written again.
