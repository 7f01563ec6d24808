# Advice that did not end the wait for a kept copy of jobs

**Bugs:** last-1 and last-2, caused by [the fix of probe-1](5720-an-adoption-dropped-jobs-that-a-retired-copy-had.md), and found by an independent test of that fix.

An adoption waits for a silent cell that may keep later jobs. Status says to retire that cell if it is lost, and then to adopt again.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| last-1 | The advised command was refused. | It allowed no loss, which suits only a cell that has been failed over. | For any other cell, the advice asks for a bound. | `TestOnlyACellThatWasFailedOverIsRetiredWithNoLoss` |
| last-2 | The command waited two minutes, and exited 4. | It waited for homes that only the adoption opens. | A repeat with `--stopped` does not wait for a home that has gone back. It names that home and the adoption. | `TestARetirementDoesNotWaitForTheAdoptionThatMustFollowIt` |

The tester's scripts showed both before, and pass now. That of last-1 had to fill in the bound, and add `--others-stopped`.
