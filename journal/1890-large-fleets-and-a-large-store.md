# Large fleets, and a store of ten times the memory

Both checks were made at `2e60468`, which has the fixes up to entry 1601.

## Large fleets on one machine

We compared that commit with `9fe74d7`, which has none of the fixes from entry 700 on. Each ran three times, in turn, on a 32-core machine that ran nothing else.

    cellstone dev up --cells 9 --nodes 30 --batch 0 --detach --timeout 120s

Each run then wrote 60 keys with `--wait-remote`, killed `east-1`, failed it over, and read the keys back. All six runs read every key correctly.

| Nine cells of 30 nodes | Before, in each run | After, in each run |
| --- | --- | --- |
| Seconds until the fleet is up | 44; 19; 21 | 45; 31; 32 |
| Cores in use with no load, from 5 to 10 s later | 6.8; 6.2; 6.5 | 8.3; 9.0; 8.9 |
| Seconds for the failover | 10; 10; 11 | 14; 13; 12 |

So the fixes have a cost here. The fleet takes about half as long again to start, and about a third more CPU when it is new and idle. A failover takes 1 to 4 s longer.
We did not trace these to single fixes, though a failover now exits only once its spans answer. The host withheld some CPU during each commit's first run.

27 cells of 38 nodes did not come up within 150 s in any of the six runs. That fleet has 3.7 times as many processes, so at the rate above it would need 23 to 25 cores before the fixes,
and 31 to 33 after them, only to stand idle. Starting takes more. A lack of cores is therefore enough to explain the failure. These runs do not rule out that the start also feeds itself
once the cores are full, because we had no larger machine to compare with.

## The benchmark's case `big`, at its full size

    taskset -c 0-17 go run -C bench . --case big --systems cellstone --top-rate 110000

This is the case that [load-4](bugs/1086-a-node-outgrew-its-memory.md) failed. It ran once, with the default build. Each node was in a cgroup of 1 GiB, page cache included. Other tests were using the same cores,
so its latencies say little.

- It loaded 30,766,242 orders, or 10.7 GB, in 164 s. Each node then had 12.3 GB on its disk.
- No node was killed. Their resident memory was level, and the highest that was recorded is 856 MB.
- It completed 44,593 writes a second, of 44,440 offered, and every answer was correct.
- **The rate was not held.** p99 was 389 ms, and 73 calls were refused at their first attempt. Each succeeded on its retry.
- A killed node voted again after 1.4 s, where the target is 10 s. It led a range again after 49 s.
