# Slow rounds were taken for overload

- Bug: festival-1, surge-1, surge-7
- Status: fixed
- What happened: After rounds of replication slowed down, leaders refused up to 97% of a load that they had room for, and did not recover.
- Test: `TestALoadThatFitsIsServedWholeWithinTwoSecondsOfAnyChange`, `TestALoadThatBeginsAfterTheDisksHaveSlowedIsServed`, `TestANewLeaderThatNeedsASlowFollowerServesTheLoad` and `TestSlowDisksDoNotShutOutAdoptedTraffic` in `internal/replication/admission`
- Found by a random generator: no

## How it showed

Independent tests of the festival and of stress found all three, on real processes.

| Bug | Scene | Before | After |
| --- | --- | --- | --- |
| festival-1 | Syncs slow to 40 ms, and 12,000 calls/s begin | 52,000 of 180,000 refused | Under 1%, which is all that its script reports |
| surge-1 | A leader is killed at 30,000 calls/s, beside a follower with such syncs | 900 calls/s until it returned | None failed in the 40 s after the kill; 52 in a later stall of the machine |
| surge-7 | A cell is failed over, with syncs of 25 ms | 95% of its calls refused, for good | All served within 10 s |

## The cause

Admission judged delay against fixed limits: 20 ms over the quickest round for a batch, 20 ms for a queue, and 40 ms for the cell's own traffic beside adopted traffic. Its answer to any delay was to do less, which cures none that comes from a disk, a link or a host.
Only a range's habit protected it, and a new leader had none.

## The fix

[8100](../8100-a-window-of-rate-times-horizon.md) has the rule, and what it costs. The model had no changes of leader and no slow rounds without a habit. Its seeded sweep now has both; `-sweep` and `-sweep-from` play more seeds.

## Tests that asserted the bug

- `TestAFloodedNodeKeepsItsBatchesSmallIfTheyAreVeryLate` required a window of 64 under rounds of 60 ms, which serves 15% of the node's capacity. It meant that a full disk must not get a long queue.
  `TestAFloodOfSomethingBehindTheLoopIsRefusedInTime` now asserts that, and `TestAFloodedNodeWithSlowRoundsCompletesMostOfItsCapacity` has its scene.
- `TestARangeThatKeepsToItsHabitIsNotRefusedForOthersLateness` checked that the window had collapsed, to show that its scene was set. That check is gone, and its limits are the same.

An independent review read both changes, and found the new tests as strict.
