# The lag chart hid an outage (console-4)

**Found.** An independent test of the console watched the chart through a cell's outage, which did not show.

**Cause.** One unknown lag dropped the whole sample.

**Fix.** Such a sample has the worst known lag as a lower bound, and is shaded.

**Test.** `TestTheLagChartShowsAnOutage`.

**Cost.** None.
