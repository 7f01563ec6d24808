# The lag chart hid an outage

- Bug: console-4
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestTheLagChartShowsAnOutage`

## How it showed

The test watched the chart through a cell's outage, which did not show.

## The cause

One unknown lag dropped the whole sample.

## The fix

Such a sample has the worst known lag as a lower bound, and is shaded.

## The cost

None.
