# A former learner erases the last copy of a range

- Bug: review-1961
- Status: open
- What happened: A node was cut off in the last step of a move, when it had gone from voter to learner. The range then lost all three of its disks. The node heard that it had left, and erased the only copy.
- Test: `TestStoryAFormerLearnerKeepsTheLastCopyOfARange` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md) wrote a story for the case that its fix had left out. The range has by then lost more disks than it is promised to survive.
Had the node not been cut off, it would have erased the copy a moment later, while the voters were well.

**Cause.** `Host.drop` erases a learner at once, without asking whether a voter still has the range.

**An attempt that failed.** A trial kept every dropped replica, as former voters are kept. The copy then survived, but twenty rounds of trusts on every node did not bring the range back, and status went on advising a trust
that changed nothing. A learner does not stand for election, so the empty voters never took its copy. The trial also put a round trip into every ordinary move, and was not kept.

**What to try next.** Keep the learner, and let a trust revive the range from it under a new generation, as a lost part is revived in [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md).
