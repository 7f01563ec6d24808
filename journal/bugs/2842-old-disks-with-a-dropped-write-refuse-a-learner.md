# Old disks that have a dropped write refuse a learner

> **Superseded** by [3020](../3020-only-an-operator-chooses-a-learners-copy.md).

- Bug: review-2842
- Status: fixed
- What happened: All three voters of a range went back to old disks, which had a write that the range had since dropped. A learner had five later writes. Status did not name it, and the trust that it advised gave those writes up.
- Test: `TestStoryAWriteThatWasNeverAcknowledgedDoesNotOutweighALearner` and `TestStoryALearnerKeepsItsWritesThoughARestoreOfTheVotersIsUndone` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [2540](2540-a-learner-erases-later-writes-if-the-clocks-went-back.md) brought this bug. An independent review wrote two stories, and both pass without that fix. No clock is wrong in either,
and the range has more old disks than it is promised to survive.

- The disks are copied while a leader's first write is only in its own log. The range drops that write, which was never acknowledged, but the old disks commit it when they come back.
- The voters are restored, take writes and gain a learner. They then get back the disks from before that restore. The fix named this case as a cost.

## The cause

A voter takes itself to have served since the learner's copy if its last writer is not among the learner's. That shows only that the histories have parted, and not which of them was served last.

## Why it is still open

A trial let `Writers.Excludes` always say no, so that the clocks alone decided. Both stories then pass, but that is the code from before 2540, which erases later writes if the clocks have gone back.

In the second story no rule can do better. The voters and the learner each have acknowledged writes that the other lacks, and their disks are the same as if the voters had written last with clocks that were set back.

The first story could be told apart if a leader's name came from a random number in the entry that opens its term, since both histories have that entry. That changes the log's format and every election, and was not built.

The fix of 2540 was kept, because its bug was the worse. That erased writes which every voter had, and which clients had seen after the restore. This one gives up writes that the restore of every voter had already taken away, unless a learner happened to have them.

## The fix

The guess is gone. A plain trust never makes a learner stand, and voters always yield to one that the operator has adopted; see [3020](../3020-only-an-operator-chooses-a-learners-copy.md).
