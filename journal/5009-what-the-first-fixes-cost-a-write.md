# What the first fixes cost a write

Several fixes touch the path of a write: longer range IDs, the lag of two followers, timed reads and the new retry records. We measured them together, as 8ccf7e51 against 6edf734f.

Each run was `cellstone bench checkout --clients 64 --depth 32 --duration 15s --seed 1`, with uneven keys and every answer checked. The cells had three nodes, on one 32-core virtual machine. The commits took turns, three runs each.

| Median (range) | 8ccf7e51 | 6edf734f |
| --- | --- | --- |
| One cell, writes per core-second | 12,468 (11,460 to 12,928) | 11,669 (11,405 to 12,708) |
| One cell, p99.9 in ms | 21.4 (20.9 to 22.3) | 22.7 (18.9 to 25.6) |
| Two cells, writes per core-second | 8,297 (7,222 to 9,815) | 8,457 (8,402 to 8,861) |
| Two cells, p99.9 in ms | 37.6 (34.6 to 45.3) | 31.2 (30.3 to 36.6) |

The host was noisy, and these runs cannot show a cost of under about 10%. An earlier comparison, at 779a9e0a, had a p99.9 of 35 ms against 20. That did not come back, and we did not find its cause.

Not measured: the stall at a kill, and writes to keys with a ttl, which now take a second round trip within the cell.

## Later fixes

The same load ran for 40 s on one cell, after the rows had gained a bit and the store its own compaction scheduler. Every answer was right.

| In each run | 8ccf7e51 | ed355484 |
| --- | --- | --- |
| Writes per core-second | 11,622; 12,460; 12,964 | 11,834; 13,037; 12,812 |
| p99.9 in ms | 19.7; 18.8; 17.2 | 19.7; 17.3; 19.3 |
| The longest stall with no fault, in ms | 16; 16; 28 | 29; 31; 41 |

The stall was longer in all three runs. We have not looked for the cause.

`cellstone drill failover --nodes 3 --rounds 5 --only kill --light-record` ran three times each at d49a0199 and 155ceeb7. Every median was under 25 ms. The worst stalls were 199 ms and twice under 25 before, and under 25, 116 and 254 ms after.

Redis `INCR`s beside `GET`s on one tag ran at 13,000 to 24,400 a second at 155ceeb7, and at 7,700 to 25,000 at 4013f4c7. The host was too noisy to tell them apart.

## At the end

8ccf7e51 and ceb1c7d0 took turns, with that load for 40 s and then that drill, three times.

| In each run | Target |
| --- | --- | --- |
| Writes/s held, with as many reads | **82,598; 94,055; 88,559** | 120,000 |
| Writes per core-second | 11,041; 11,986; 11,730 | |
| Stall at one kill, ms | 15; 16; 12 | 50 |
| Stall at one pause, ms | 73; 77; 78 | 120 |


- The median of writes per core-second went from 12,131 to 12,898. We did no work on speed, and do not claim a gain.
- The longer stall with no fault did not come back: 20 and 22 ms against 22 and 21, in the two runs in which the host had cores to spare. Those runs include [the change to the event loop](bugs/5804-a-stalled-leader-showed-an-expired-key.md).
- The worst stall at a kill was 221 ms before and 67 ms now, but an earlier run of the newer code had 254 ms. Five kills in a run cannot show a change in so rare an event.
- The worst stall at a node's return may have risen: 59, under 25 and 177 ms before, and 239, 157 and 47 ms now. We have not looked into it.

Of the fixes after ceb1c7d0, only [5808](bugs/5808-a-pull-hid-a-clock-from-a-write.md) is on the path of a write.
