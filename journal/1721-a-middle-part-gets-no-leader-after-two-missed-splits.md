# A middle part gets no leader after two missed splits

- Bug: review-1721
- Status: open
- What happened: A node missed two splits, and the middle part lost its other disks. That part never got a leader, and status went on advising a trust that did not help.
- Test: `TestStoryAPartGoesOnFromAReplicaThatLearnedOfItLateAndMissedItsSplit` in `internal/lab/sim`
- Found by a random generator: yes

It showed with one of 300 new seeds of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree`, after that was widened for [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md).

The node learned of the first split from a log, and so has the middle part together with the keys of the last. The two other voters that it knows hold the last part, and cannot take its copy beside that.
Status should then advise a drain, and does not. The reason has not been traced, and no fix has been tried. The node's copy is not erased.
