# A cell of a very large fleet gets no share of the jobs

- Bug: review-1312
- Status: fixed
- What happened: In a settled fleet of 150 cells, one cell was home to no docket, so it could run no task.
- Test: `TestBalancingGivesEveryCellADocket` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

[1143](1143-every-cell-gets-a-share-of-the-jobs.md) predicted it. An independent review measured it in the directory's model, with one seed, and with all
the cells added at once.

| Cells | Fewest dockets in one cell |
|---|---|
| 27 | 8 |
| 45 | 5 |
| 60 | 3 |
| 99 | 1 |
| 150 | 0, in one cell |

Cellstone is designed for 40,000 servers in cells of about 1,500, which is 27 cells. Nothing refuses a larger number, though. A fleet that grows
in steps is cut differently. One that grew through 3, 9 and 18 cells to 27 had at least 7 dockets in each.

## The cause

The table of jobs has 256 dockets, each at one position. The directory shares out positions, so a cell's narrow spans can all fall between dockets.

## The fix

The directory now knows where the dockets are. Once the table of jobs is shared out by position, it moves a docket to each cell that has none, from the
cell that has the most, and splits a span first if that one span holds all of that cell's. Sharing out never takes a cell's last docket, so the two cannot
undo each other.

That serves 256 cells, which would be over 380,000 servers at the designed size. A cell that would be the 257th active one is refused with
`too_many_cells`, so that it cannot join and then stand idle. To run tasks without a docket would need another design of the scheduler.

## The tests

The test above drives the balancing steps alone, for 150 and 256 cells at once and for a fleet that grows from 3 to 256.
`TestEveryCellOfAVeryLargeFleetIsHomeToADocket`, which showed the bug in the whole model, takes two minutes and still runs only with `CELLSTONE_SOAK`.
`TestACellIsRefusedIfThereIsNoDocketForIt` covers the limit.

## The cost

A fleet has at most 256 active cells. In a fleet of over about a hundred, a few more spans of the table of jobs move, and their tasks restart.

## Review

An independent review read each place that makes a cell active, and saw the test of the limit fail without its check. It found no fault.
