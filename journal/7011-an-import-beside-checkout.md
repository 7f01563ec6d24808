# An import beside checkout

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/inventorysim -run Import`

## The problem

In [6801](6801-listing-and-importing.md), an import of stock at full speed raised checkout's p99 by half, and the target is a tenth. It made five times as many transactions as that checkout did, on the same nodes.

## The options

| Option | |
| --- | --- |
| Follow the delay of its own writes, as a table's import does | They wait 70 ms or more for a standby, and a tenth of checkout's p99 is under 2 ms. |
| Put many items in one transaction | Each item has a tag of its own. |
| Have nodes hold batch work back while they have other work | It would cover every import, and checkout in plain tables. It needs a budget in each node's loop, which was too large a change for the time. |
| **Slow down while the inventory has a cart from the last minute** | Chosen. It costs one small scan in each cell every second. |

So an import cannot meet both its targets at once. In a shop that is selling, it gives up its 20,000 items a second.

## Measured

With no sales, 200,000 items took 7.8 to 9.0 s in six runs, or 22,000 to 26,000 a second. That was on three cells of three nodes, 70 ms apart, on one machine of 32 cores.

The same fleet then took 5,000 carts a second for 6 s at a time, beside imports at fixed rates. Three runs had the data on the disk, and three in memory.
The figures are for local carts, in ms. Each run measured checkout alone twice.

| Items a second | p99, on the disk | p99, in memory | p50, in all six | Change in p99, from the run's mean alone |
| --- | --- | --- | --- | --- |
| None | 20.0 and 14.2; 14.7 and 15.7; 17.3 and 16.7 | 14.1 and 14.3; 15.2 and 15.7; 15.9 and 15.1 | 5.7 to 10.7 | |
| **2,000** | 15.9; 16.5; 16.5 | 15.6; 16.0; 15.3 | 9.0 to 10.3 | -7% to +10% |
| 5,000 | 17.5; 16.7; 17.6 | 16.2; 18.6; 15.6 | 9.1 to 10.8 | +1% to +20% |
| 21,000 | 27.1; 19.9; 18.9 | 17.4; 17.8; 19.2 | 10.4 to 11.8 | +11% to +58% |

Only the lowest rate kept p99 within a tenth, and the runs alone differ by more than that. **Even there, p50 rose by 12 to 21% in five runs of six.**
Much of the rise stays without the disk, so carts do not wait only for that. We did not trace the rest.

An earlier trial gave no figures, because its catalogue was too small and its script hid the error.

## What remains

- An import does not notice checkout in another inventory, or in plain tables.
- One cart a minute, or a dead cell, is enough to slow it. A million items then take over eight minutes.
