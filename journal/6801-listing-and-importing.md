# Listing carts, and importing stock

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/inventorysim -run 'Listings|Import'`

## Each cart once

Carts move to the archive during a listing, and [changed orders](6800-an-order-changes.md) move back. So two scans give some twice, and some in an old version.

| Option | |
| --- | --- |
| Promise each at least once | Under load every export would have repeats, and a canceled order could be listed as placed. |
| Merge the shards into each page of the archive | Each page would read every shard whole. |
| Compare a row's version in the archive with the time of the shard's scan | A wrong clock would leave orders out. |
| **The cursor has the runs of ids that each shard's horizon had reached, and the carts within them that the shard still had** | Chosen. The archive gives only the rest of those runs. |

The cursor takes 8 bytes for each such cart that is listed: holds older than `--keep`, and carts on their way to the archive. It does not grow with the archive.

A durable shard's page waits until its newest finished cart is confirmed. The feed's first scan is the same listing, begun once the feed has its place, and it waits so for every cart, since no notice would cover a dropped one.
It cannot leave out rows that are newer than that place, as a table's does, because a seal renews a row and is no change. So a cart can seem to go back for a moment.

## Stock

An import is `AddStock` for each item, without the sharing out, which costs three commands for each shard. Its first write stores a digest of its lines, so the same request id with another file is refused before anything changes.

It first counted the items that had been added before. A benchmark showed 926 such items in a first import: they were its own writes, whose answers had been lost. It now says only whether the request id was used before.

## Measured

Three cells of three nodes, 70 ms apart, on one machine of 32 cores. Checkout is 5,000 carts a second for 6 s. The third run's host was starved.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| An import of 200,000 items alone, in items a second | 27,000 | 26,900 | 17,000 |
| The same, begun with checkout | 20,500 | 24,400 | 10,000 |
| A local cart's p50, alone and beside the import, in ms | 9.1; 10.7 | 8.3; 10.2 | 8.8; 38.5 |
| Its p99 | 15.4; 25.5 | 14.8; 22.7 | 15.0; 275 |
| Carts a second beside the import | 4,991 | 4,892 | 4,557 |
| An export of 60,000 carts, none twice, in carts a second | 34,000 | 28,000 | 20,000 |

With no import running, the servers took 17.7, 17.6 and 16.8 s of CPU for that checkout, against 17.6, 14.4 and 16.0 s before orders could change. The ranges overlap, but that does not rule out a cost of a tenth.

One run of real processes killed a cell of a durable inventory and failed it over, while 40 callers placed, returned, updated and canceled 5,013 orders, with `--keep 3s`.
None of 47 listings repeated an order, left one out or showed an old version. A feed that began with a scan ended with every last version, and the stock was exact.

## What remains

- **Beside an import, checkout's p99 rises by half, and the target is 10%.** The import's pace is fixed. That of a table's import follows the delay of its writes, which here is mostly the wait for a standby.
- A listing reads the whole archive, one page at a time, whatever its filter, and takes three round trips for each shard. Its effect on checkout was not measured.
- With some 300,000 holds that are older than `--keep`, a listing's cursor would outgrow a gRPC request.
- An import keeps its file in memory.
