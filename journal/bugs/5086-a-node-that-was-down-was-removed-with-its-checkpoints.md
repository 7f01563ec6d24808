# A node that was down was removed with its checkpoints

- Bug: leads-18
- Found by: the review in [3180](../3180-a-review-of-jobs-and-trusts-after-a-restore.md), and then an independent test on real processes
- Tests: `TestANodeIsNotRemovedWithItsCheckpoints`, `TestANodeIsNotRemovedWithACopyFromBeforeATrust`, `TestANodeIsNotRemovedWithAReplicaOfALostTable`

## How it showed

`node remove` of a stopped node exited 0, and the only copy of an order could no longer be listed.

## The cause

Only a running node's report was looked at, and only after lost learners had been taken out of it.

## The fix

A node's row in the map says whether its last whole report had a checkpoint, or a copy that may need one, and which trust was then the latest. So any controller can tell.
A node that is down needs `--accept-loss` if it had such a copy, or has missed a trust.

To ask for the flag for every dead node would be simpler. But operators would then always give it.

## The cost

Two fields in the map. Each trust rewrites every live node's row. A script that removes dead nodes stops for a person after a trust.
