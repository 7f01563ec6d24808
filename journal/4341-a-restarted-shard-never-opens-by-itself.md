# A shard that restarts without its standby never opens by itself

## The problem

[4001](4001-a-restarted-shard-with-no-standby.md) opened such a shard if its disks had the last write that it had reported to the directory. Disks from its last two seconds pass that test, so it could lose acknowledged orders and sell their units again.
An independent review showed that, as review-4340 ([4340](4340-an-independent-review-of-changed-tests-carts-and-streams.md)). The wrong guess was that so short a window could be listed as an assumption.

## The options

| | |
| --- | --- |
| Report more often | It only narrows the window. |
| Close the shard when its standby returns with the lost orders (47dacaf8) | The units have been sold twice by then. |
| **Stay `unconfirmed` until the standby returns, or an operator runs `inventory reopen --accept-loss`** | It costs one more command after a double power cut. Until then a fleet of two places no cart. |

The reports still prove a loss, and the shard then needs a repair. For that one clock is enough, so the time of a report is gone.
The code of 47dacaf8 is deleted too: an adoption now counts as lossless only once its old standby has been checked, so nothing could reach it.
A shard that an operator opens on old disks still stays open when its standby returns, and status reports `unsalvaged`.

## Tests

| Test | Change |
| --- | --- |
| `TestStoryAShardOnDisksFromJustBeforeItsStopSellsNoUnitTwice` | It is the regression test. The missing check `unreported-shard-opens` puts the bug back for it. |
| `…ReopensOnceThatIsBack` | It has the scene and the demand of 0c540c4f again. The state is now called `unconfirmed`. |
| `…SellsOnTheDirectorysWord`, now `…SellsOnlyOnAnOperatorsWord` | The shard must stay closed until the command, which status and the caller's error must name. |
| `TestStoryAShardClosesOnce…`, now `TestStoryAShardNeedsARepairOnce…` | The shard must never open before the repair. That repair now has to accept the loss, as for any adopted shard. |
| `TestStoryAnOperatorOpensAShardThatRestartedWithoutItsStandby` | It also demands that the dead cell's shard stay closed. |
