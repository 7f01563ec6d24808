# A rebuilt cell and its span waited for each other

- Bug: shop-3
- Status: fixed
- Found by: an independent test that followed the documents
- Test: the story `refound-region` in `internal/multicell/directory`

## How it showed

A table was kept in one region, whose only cell was destroyed, failed over, forgotten and founded again. The new cell was never admitted,
the table stayed closed, and no backup could be made.

## The cause

`cell forget` gives a span up only if an admitted cell may hold it. A cell may take an old name only once no span has a copy under it.

## The fix

When a new cell takes a retired cell's name, the spans that were left there start again in it, empty, in the same change of the map. The checks are
those of `cell forget`, with which the operator has accepted the loss. If the new cell's region or size does not suit the table, the refusal says so.
`cell forget` lists the spans that it leaves.

## A failed attempt

We first registered the cell and then restarted the spans. A merge leaves a name with the cell that holds spans, so the old record won,
and the span was given up again and again. The span must name its new holder first.

## The cost

Such a span has its home in a cell that is still joining. A directory that is restored to before then has the span in the retired cell,
and gives it to no other without a new `cell forget`.
