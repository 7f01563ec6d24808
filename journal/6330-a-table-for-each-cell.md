# 6330. A table for each cell

## The problem

A table is hashed over all cells. A checkout that writes a limit, a payment record and a profile therefore needs three cells that it did not choose, and the death of one cell of three
failed nearly all checkouts. Carts avoid that with shards, but a shop's own lasting keys had no such place.

## Where the set is recorded

`NAME@CELL` is an ordinary table that prefers the cell in its name. The question was what stands for the whole, so that a later cell gets its part.

| Option | Verdict |
| --- | --- |
| One table with a tag for each cell, as carts have | A tag is never split, so a cell's part would be one range. |
| A table record with no spans | Lookups, drops and backups all assume that spans cover each table. |
| A new kind of record in the map | It needs its own merge, changes, digest and tombstone, and can disagree with its parts. |
| **None: the whole exists while a part that is not being dropped does** | Chosen. Nothing new is stored. One draft creates, alters or begins to drop all the parts, so they never differ. |

Only the last was built. Its price: if an operator vouches for a cell that alone knows of a part, then drops the table, and that cell returns, the other parts come back, empty.

## No origin, and no balancing

The design gave each span its cell as an origin, as shards have. That turned out to be needless: `homes` returns only that cell whenever it can be one, so the spans return by the rule for `--home`.

What it had missed is the time away. `homes` then returns every other cell, and balancing would have shared the table out over them by splits, which never merge. So a table of one cell is not balanced while
it is away, and stays with its old standbys. It also begins in one cell if its own is down, and a failback of another cell does not wait for a share of it.

## Every cell has a part

A program finds the name from a cell that it has stored, or from a cart's id. So a part exists even if its cell may not hold it, has been forgotten, or is only in the backup that the fleet came from.
For the same reason, creating the table does not wait for a cell that is down.

## What remains

- A forgotten cell's part is never balanced, and stays in the cells that were its standbys.
- In a cell that stands alone, the parts that a restore has brought are altered and dropped one at a time.
- `changes`, `export` and `scan` take one part at a time.
- The forecast of headroom guesses a silent cell's load from the rest of each table, so it counts none for that cell's parts.
