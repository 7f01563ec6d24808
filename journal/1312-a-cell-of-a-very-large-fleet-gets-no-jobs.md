# A cell of a very large fleet gets no share of the jobs

- Bug: review-1312
- Status: open
- What happened: In a settled fleet of 150 cells, one cell was home to no docket, so it could run no task.
- Test: `TestEveryCellOfAVeryLargeFleetIsHomeToADocket` in `internal/multicell/directory`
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

## What a fix needs

Cutting that table at its dockets would serve up to 256 cells. Beyond that, a cell must be able to run tasks without a docket. No fix has been tried.
