# The node's targets for speed: what is met

Fleets came from `cellstone dev up --batch 0` with default settings, confined by `taskset`. The load was one to three copies of `bench checkout --mode blocking --items 200000`, on other cores of the same 32-core machine. Every answer in every run was right.
Three nodes had 8 cores and the others 12. Most cases ran beside one other, on one disk. The machine's host often withheld cores, which is given as seconds of waiting in a run of about a minute.
No rate was searched for, and `4cc6361b` was not run in turn with these.

| Case | Target | Measured, in each run | Verdict |
| --- | --- | --- | --- |
| 3 nodes at 100,000/s for 30 s: writes per core-second | 50,000 | 30,400; 34,000; 38,700, with 189, 10 and 1 s withheld | **Missed by 23%** in the quiet run |
| 3 nodes: rate held | 250,000 | p99 at 100,000 was 71; 21.9; 16.1 ms. 160,000 was not held. | **Missed by 60%** |
| 30 nodes at 150,000/s for 60 s, alone, at `57a85239`: writes per core-second, and p99 | 25,000; 20 ms | 19,300; 25,800; 27,700, and 26.5; 17.7; 16.8 ms, with 4.6, 0.5 and 0.5 s withheld | Met in two runs of three |
| 30 nodes at 20,000/s for 10 s, likewise: cores | 2.5 | 2.89; 2.94; 2.41 | **Missed by 16 and 18%** in two runs |
| One caller on an idle cell, likewise: median | 1.1 ms | 0.97; 1.00; 0.87 | Met |
| Two cells of three, with TLS and streams, at 80,000/s for 30 s | 25,000 | 13,300; 14,900; 17,200, with p99 of 96; 20.2; 18.0 ms, in the runs of the first row | **Missed by 31%** |
| Five times the rate | 85%, and others keep 95% | [78 to 162%, and 81 to 99.7%](3802-overload-with-paced-rounds.md) | **Missed** in one and two runs of eight |

Each of the two runs that held 150,000/s had one election with no fault, and a stall of about 80 ms. The target is one in ten minutes. We did not find the cause.

## Stalls

A leader was killed or paused every 3 to 4 s, and came back 0.8 s later. That is harder than the drills, since a node that has just returned waits longer for its peers. These are the worst of each run, in ms. The targets are 40 and 90.

| Withheld, s | 30 nodes at 100,000/s: 7 kills | 7 pauses | Returns | Errors | 3 nodes at 66,000/s: 5 kills | 5 pauses | Returns | Errors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 23 | 27 | 76 | 33 | 0 | 39 | **105** | 27 | 0 |
| 185 | **44** | **93** | 60 | 0 | **60** | **118** | 88 | **16,966** |
| 166 | **44** | **294** | 374 | **135,226** | **83** | **265** | 173 | **569,031** |

An earlier quiet run, with a fault every 2.5 s, gave 33 and 77 ms for six of each on 30 nodes, and **58** and **227** on three nodes at 50,000/s, with no errors. Its two other runs had over 300 s withheld, stalls of up to 535 ms, and many refusals.
So 30 nodes met both targets in the 13 kills and 13 pauses of the two quiet runs, where 20 are asked for. **Three nodes miss both.**
In traced pauses, a follower that had restarted 2 s before waited 135 ms, as it does on any new link. The other had just been paused, and so allowed for its own lateness. We changed neither rule.

## Where the rest goes

With asynchronous calls, whose request ids are dated, three nodes completed 160,000 writes/s on four cores, at 53,000 per core-second and a p99 of 96 ms. That was one run on a busy machine.
Reading ahead took 19% of it, evaluation 17%, spills 14%, flushes 9%, applying 6%, the log 6%, and decoding 5%. So at a high rate the cost is now mostly the store's cache misses, and no longer the rounds.
With two cells, each home had three leaders at 40,000 writes/s. One leader cost a fifth less in one run of a lone cell, but its median was 16 ms, so `--split-load` is unchanged.

Giving every copyset a home ([3800](3800-a-surge-on-one-leader.md)) may cost a quiet fleet. Three cells of 12, at 30 writes/s a node, used 2.5 cores before it and 3.4 after it and many other changes, in one run each.

## Merges

Real cells still do not merge, and [all that was missing](3352-ranges-that-merge.md#what-is-missing) still is. Turning merges on without `node trust` would make some old disks unrecoverable.

## At 80,000 writes a second

Three runs of 20 s at `ccd572f4`, alone on a quiet machine, with 12 cores for the nodes. Thirty nodes made 13,000, 17,600 and 19,300 writes per core-second, with p99 of 19.8, 16.8 and 15.7 ms.
They had made 18,100 to 20,400 before these changes, so that rate may have become dearer. Three nodes made 29,300, 29,800 and 38,600, with 19.8, 19.6 and 16.5 ms.
