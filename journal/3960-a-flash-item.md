# A flash item

## The problem

The first flash sale of `bench checkout --carts` had not ended after 70 s ([3672](3672-measuring-carts.md)). There were four causes, and they were found in this order.

1. **A shard whose home was empty fetched only for its waiting carts.** Each recall then sold one unit for each caller. A cart that lost the race for those units paused for up to 200 ms, so newer carts took the next ones too.
   In `inventorysim`, with all shoppers in one cell of nine and no fault, a cart failed at its deadline after 11,125 of 18,000 sales.
2. **A return waits for its shard's standby, and the sale itself puts that seconds behind.** On separate machines, three cells sold 220,000 units a second for 12 s, and then took 25 s over the last 7%, with 60,000 carts refused.
   Each dry shard took half of the richest one's units, and any call older than a second took all units in transit for abandoned.
3. **Waiting callers pile up in the first shard of a cell to run dry.** Its siblings then stop selling, with units left.
4. **The benchmark had callers in only one cell,** since it listed the nodes of the cell that answered. So 44% of the stock began in shards with no shoppers, which is the worst case for 1. Every figure of 3672 has that fault.

## What changed

| Step | Shoppers in 1 cell of 9 | In all 9 | Uneven, with the shards' standbys stopped |
| --- | --- | --- | --- |
| No fetching ahead | A cart fails after 62% | 4.8 s | Not run |
| A fast shard fetches 4 s ahead, up to an equal part of all units | 5.3 s | 4.8 s | A cart fails after 94% |
| Parts in proportion to sales; no recall of units that will sell within 2 s | 7.6 to 9.2 s | 5.0 to 6.4 s | A cart fails after 92 to 98% |
| New ids avoid a shard in which many carts wait | 4.3 to 4.9 s | 4.5 to 5.8 s | 4.5 to 4.9 s in three seeds of six, and a cart fails after 98.3 to 99.5% in the others |
| A share that has just given some units back still counts as selling; none is recalled if the whole fleet sells out within 2 s | 4.4 to 5.1 s | 4.5 to 7.2 s | 4.5 to 5.7 s in four of six, and a cart fails after 99.5% or more in the others |
| Dropped: measure a share that seems to have stopped for 400 ms more | 4.3 to 4.9 s | 4.7 to 7.4 s | No better than the fourth row, on which it was tried |

These are simulated times for 90 callers to buy 18,000 units, with four shards a cell. They would need 4 s if no unit had to move. The first two rows have one seed, the third four, and the others six.
The third step was worse by itself, and a trace of it showed cause 3. The tests keep one seed, in which all three cases sell out in time.

A rate comes from two reads of a share, 50 ms apart. So nothing new is stored, and it covers every client's carts.

## A second run on separate machines

With those changes, three cells of four shards sold about 520,000 units a second for 16 s, and exactly their 9 million. But the last 2% took 20 s, so the whole sale made 224,000 a second. The standbys were again over 5 s behind.

The simulation had callers that never paused. With one cell's callers stopped for 0.7 s, its shards seemed idle and lost their shares, and a cart failed after 84 to 91% of the sales in all six seeds.
Every read states its standby's lag, so a shard that is active and over 2 s behind now keeps its units. Nor is a return begun that could not be answered in time. Five seeds then sell out in 5.3 to 7.6 s, and the sixth leaves 19 units.

## What is left

If a sample misjudges a share, its last units still wait for its standby. So do those of a shard whose shoppers have left. Carts are then refused as `unavailable`, and never wrongly as `sold_out`.
Only a stream of their own for the shards' counters would end that, and a cart changes its counters and its row in one transaction.
