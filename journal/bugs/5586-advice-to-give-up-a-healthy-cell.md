# Advice to give up a healthy cell

- Bug: shop-8
- Status: fixed
- Found by: an independent test that followed the documents
- Tests: `TestNobodyIsToldToGiveUpARunningCellForItsNamesake`, `TestARunningCellKeepsItsName` and `TestANewCellSaysWhatKeepsItOutOfItsFleet`

## How it showed

The test added a cell whose files lacked `cell`, and so had the name of one that ran. Status advised failing the old one over and forgetting it, and `cell init` advised replacing the directory.

## The cause

Neither asked whether the old cell reports, and the span manager dropped the directory's refusal. The directory would also pass the name of a running cell that held no span back and forth between the two.

## The fix

The directory refuses a namesake of a cell that reports, and says to rename the new one. The new cell shows that refusal. Status gives the same advice, and makes the other conditional.

## The cost

None.
