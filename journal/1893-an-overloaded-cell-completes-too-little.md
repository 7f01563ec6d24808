# An overloaded cell sometimes completes too little

- Bug: review-1893
- Status: open
- What happened: A cell that was offered five times its capacity completed as little as 54% of that capacity, where the target is 85%.
- Test: `TestACellOfferedFiveTimesItsCapacityCompletesMostOfThatCapacity` in `internal/lab/drill`
- Found by a random generator: no

The check of the promises showed it once, and it then showed in 4 of 10 more runs, three of them at `9fe74d7`. [1891](1891-what-the-fixes-cost-over-a-minute.md#five-times-the-capacity) has every run.
No answer was wrong, and the cell recovered each time.

The cause has not been traced, and no fix has been tried. The drill takes the capacity from probes of 3 s, and found from 18,000 to 60,000 writes a second on the same number of cores.
So it may overstate what a cell can sustain. Or else refusing four fifths of the load takes more of the two cores than the target allows. A profile of the surge would tell these apart.

The test rests on timing, so it runs only in `scripts/soak`, and cannot fail the suite.
