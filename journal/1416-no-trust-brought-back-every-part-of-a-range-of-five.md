# No trust brought back every part of a range of five

- Bug: review-1416
- Status: open
- What happened: In the simulation, after missed splits and the loss of most disks of a range of five, the map had more ranges than the nodes, and twenty rounds of trusts did not settle the cell.
- Test: `TestStoryATrustBringsBackEveryPartOfARangeOfFive` in `internal/lab/sim`
- Found by a random generator: yes

An independent review found this with two of about 220 new seeds of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`. Both fail in the same way with and without the fixes of 1414 and 1415.

With seed 914128, status says that no copy of the range is left. The generator means to leave a copy of every key, so either a copy was erased or the generator is wrong.
With seed 914528, status goes on advising a trust that does not help. The causes have not been found, they may differ, and no fix has been tried.
