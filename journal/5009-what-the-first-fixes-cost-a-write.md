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
