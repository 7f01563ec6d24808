# A trust passed over a voter that had joined later

- Bug: review-1415
- Status: open
- What happened: In the simulation, a trusted replica that had missed moves took its range back, although a running voter had the later writes and had said so. Status then told the operator to empty that voter's folder.
- Test: `TestStoryATrustKeepsTheWritesOfAVoterThatJoinedLater` in `internal/lab/sim`
- Found by a random generator: yes

An independent review found this with seed 914313 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`, one of about 140 new seeds. It fails in the same way without the fix of [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md).

**Cause.** `Inquiry.Trust` defers to a sound peer with a longer log only if both have the same generation. Here the trusted replica had generation 2, and the peer had 14, in which the trusted
replica was still a voter. The trusted replica refilled the empty nodes of generation 2, and they elected it.
