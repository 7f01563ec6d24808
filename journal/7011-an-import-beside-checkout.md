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

Checkout's latency beside the slower import has not been measured. The first trial gave no figures, because its catalogue was too small and its script hid the error.
