# No trust reached a leader that missed a split

- Bug: review-1702
- Status: fixed
- What happened: After a power cut in the middle of a trust, a range that had missed a split elected a leader and never served. Further trusts changed nothing.
- Test: `TestStoryATrustReachesALeaderThatMissedASplit` in `internal/lab/sim`
- Found by a random generator: yes

Seed 1703060 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree` showed this.

**Cause.** An empty node was trusted and then lost power, so it took a copy without starting a trust epoch. The controller has a range repeat a split only in such an epoch, and a trust passed over every replica that waited for no witness.

**Fix.** A trust also starts an epoch in a replica that leads and lacks a split that the controller's map has. The test fails without the fix.

**Cost.** A trust of a deposed leader that has yet to hear of a split causes one election in its range. Status does not always say that the leader's node is the one to trust.

## Review

An independent review read the fix and found no fault. It acts only on a trust, and only on a leader that lacks a split which the confirmed map has.
