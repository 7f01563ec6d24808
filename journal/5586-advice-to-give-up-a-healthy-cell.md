# Advice to give up a healthy cell (shop-8)

**Found.** An independent test that followed the documents added a cell whose files lacked `cell`, and so had the name of one that ran. Status advised failing the old one over and forgetting it, and `cell init` advised replacing the directory.

**Cause.** Neither asked whether the old cell reports, and the span manager dropped the directory's refusal. The directory would also pass the name of a running cell that held no span back and forth between the two.

**Fix.** The directory refuses a namesake of a cell that reports, and says to rename the new one. The new cell shows that refusal. Status gives the same advice, and makes the other conditional.

**Test.** `TestNobodyIsToldToGiveUpARunningCellForItsNamesake`, `TestARunningCellKeepsItsName` and `TestANewCellSaysWhatKeepsItOutOfItsFleet`.

**Cost.** None.
