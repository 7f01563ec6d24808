# A trust passed over a voter that had joined later

- Bug: review-1415
- Status: fixed
- What happened: In the simulation, a trusted replica that had missed moves took its range back, although a running voter had the later writes and had said so. Status then told the operator to empty that voter's folder.
- Test: `TestStoryATrustKeepsTheWritesOfAVoterThatJoinedLater` in `internal/lab/sim`
- Found by a random generator: yes

An independent review found this with seed 914313 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`, one of about 140 new seeds. It fails in the same way without the fix of [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md).

**Cause.** `Inquiry.Trust` defers to a sound peer with a longer log only if both have the same generation. Here the trusted replica had generation 2, and the peer had 14, in which the trusted
replica was still a voter. The trusted replica refilled the empty nodes of generation 2, and they elected it.

**Fix.** It now defers to a later generation too, if that has the same keys, is not from a history that was given up, and has the trusted replica as a voter. The test fails without the fix.
A peer that has split since is still passed over here, and is left to the rules for missed splits.

**Cost.** The range waits for that voter to be elected. If it cannot be, stop its node and repeat the trust.

## Review

An independent review ran that remedy, in `TestStoryASecondTrustEndsTheWaitForALaterVoterThatHasStopped`, and the range went on. The trust has to be repeated after the voter's node is seen to be down.
