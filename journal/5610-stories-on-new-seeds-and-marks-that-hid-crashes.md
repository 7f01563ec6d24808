# Stories on new seeds, and marks that hid crashes

An independent review of the tests found both gaps.

## A mark could hide a crash

A test marked `ByChance` only logged a data race or a panic, and any mark took a panic after its symptom for the known bug. Both now fail the suite, unless the panic is itself the symptom. `TestAMarkJudgesItsTest` has the cases.

## The soak played no story

`scripts/soak --only stories` now plays each on a new seed. In its first run, 596 of 597 passed. The other was marked, and its bug did not show on that seed.

A second run, which we stopped early, failed `TestStoryALagCountsAFreezeFromBeforeARestart` on seed 7200153. The story killed a stream's leader until one chosen machine won the election, and the other two won it in turn for three minutes. The chosen one was healthy, and led other ranges. The story now also orders a handover. Its check is unchanged, and it passes on that seed and on 100 others.

The four stories that an independent run had seen fail on other seeds were looked at again. One was [corrected](5089-three-stories-passed-by-the-luck-of-their-seed.md). The other three now pass on the seeds that failed, but the schedules have shifted since, so that does not show that their scenes are sound.

## The hasty operator

Every third seed of [that simulation](5400-random-steps-of-recovery.md) now also empties a node's disk, starts a new cell, and restores the directory. 150 such seeds passed. A simulated cell cannot gain a node.
