# Small shares, and shorter recalls

## The problem

Only 42% of carts were local, against a target of 45%, and 83% were placed with a cell dead, against 85%. Both follow from the catalogue: 27% of the lines want an item with 50 units or fewer, and no such restock was shared out.

## The options

A throwaway model counted units, with no time or faults. It had Zipf demand, 1 to 5 lines of 1 to 3 units, and one shard a cell. Every option but the last leaves a restock of 10 or fewer at its home.
Each entry is the percentage of carts that are local, of fetches that need a recall, and of carts placed with a cell dead.

| Items, tail, cells, carts | Only above 50 units | Half, rounded down | **Rounded up; the home keeps a third** | It keeps a quarter | All that divides |
| --- | --- | --- | --- | --- | --- |
| 1 million, 98%, 9, 20,000 | 43, 0, 82.9 | 47, 0, 84.9 | 50, 0, 86.0 | 52, 0.1, 86.5 | 55, 6.1, 87.8 |
| The same, a million carts | 50, 0.5, 80.5 | 54, 0.7, 82.3 | 57, 1.4, 83.8 | 58, 2.6, 84.3 | 62, 13.7, 86.9 |
| 1 million, 98%, 3, a million | 55, 2.8, 55.1 | 67, 3.7, 65.7 | 68, 3.9, 67.1 | 69, 4.0, 67.3 | 77, 35.1, 76.6 |
| 1 million, 98%, 27, 20,000 | 37, 0, 93.1 | 37, 0, 93.1 | 39, 0, 93.4 | 40, 0, 93.6 | 43, 1.6, 94.1 |
| 1 million, 80%, 9, a million | 72, 0, 92.5 | 75, 0, 93.4 | 77, 0, 94.0 | 78, 0.2, 94.2 | 80, 6.3, 94.8 |
| 100 million, 99.8%, 9, 300,000 | 36, 0, 80.2 | 41, 0, 82.3 | 44, 0, 83.6 | 45, 0, 84.2 | 49, 5.8, 85.6 |
| 1 million, 98% with up to 20 units, 9, 200,000 | 37, 0, 78.9 | 41, 0, 80.6 | 43, 0.1, 81.9 | 44, 0.3, 82.4 | 48, 8.4, 84.1 |

A third gains in every row, and beyond it recalls grow faster than local carts. The price is that a restock of 14 to 50 units takes 28 commands in nine cells, where it took one, and that a long sale has more recalls.
A cell that stays dead for a million carts still misses 85%, since nothing tops up the shares whose homes it has.

Top-ups now leave a home its last ten units. In the model, a like rule cut the recalls of three cells from 4.0% to 0.9%, for two points of locality.

## Recalls

The guess in [3672](3672-measuring-carts.md) was that top-ups of tail items caused recalls. The likelier cause is that all callers were in one cell ([3960](3960-a-flash-item.md)), which emptied the homes of popular items.
With those callers, and a round trip to other regions that the benchmark had left out, p99 with a fetch was 1,212 ms before these changes and 498 ms after. That is one run each, on a host that was short of CPU, so it does not show each change's own gain.

A grant waits for the standby even when it fails. So the home is now read beside the grant, and a recall begins about 160 ms sooner. That read replaces the one by which a top-up found a tail item's home empty.
To answer a failed grant at once would have needed a second meaning for `wait_remote` in every replica.

A process remembers the rows of its recent holds, so placing one is a single write. A held cart that another process places still needs a read first.
