# Every cell gets a share of the jobs

- Bug: fleetsim-8
- Status: fixed
- What happened: A cell with under 1/256 of the checkout nodes was home to no docket, so none of its machines could run a task.
- Test: `TestEveryActiveCellIsHomeToADocket` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review gave the directory three cells of 1,500 checkout nodes and three of five. Two of the small cells got no docket.

## The cause

The table of jobs was divided by checkout nodes, like any other, and a cell runs only the tasks of its own dockets.

## The fix

The table of jobs is divided evenly. By a reading of the code, a cell can still get spans that hold no docket once an even share is only a few dockets wide, at around a hundred cells.
`docs/jobs/jobs.md` gives that limit. It was not measured.

## The tests

The test above was an expected failure.

## The cost

A small cell is home to as many jobs as a large one, and passes on the tasks that it has no room for.

## Review

An independent review read the change. It did not try a fleet of a hundred cells either.

A second review measured it. Every cell of 27, 45, 60 or 99 had a docket, and one of 150 had none. That remainder was fixed later, as
[review-1312](1312-a-cell-of-a-very-large-fleet-gets-no-jobs.md).
