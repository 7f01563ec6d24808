# A former voter discards the last copy of a write

- Bug: review-1419
- Status: fixed
- What happened: A range left a stopped node and then lost all its other current disks. That node started, learned that it had left, and discarded the only copy of an acknowledged write before anybody could trust it.
- Test: `TestStoryAFormerVoterKeepsTheLastCopyOfAWrite` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review checked a change to the generator of [1416](1416-no-trust-brought-back-every-part-of-a-range-of-five.md). It found that the old check had been wrong in seed 915082,
and that the new one still catches review-1415, review-1416 and review-1417. To see whether the new one could hide a loss, it added a write that only the former voter kept.
The history was then not linearizable, in four seeds of four. The range has by then lost more disks than it is promised to survive.

## The cause

A node discarded a replica once a confirmed map, or another node's tombstone, said that the range had left it. It did not ask whether the present voters still had their data.

## The fix

A replica that learns that it has left, while its own state still has it as a voter, is stopped but not erased (`multiraft/formervoters.go`). The node answers its peers with a tombstone, as before, so the copy
neither votes nor serves. Four times a second it asks the present voters what they have, and it erases the copy once one of them shows a replica that has applied the move, or has gone on after a trust.
That needs no controller. In an ordinary move the voter becomes a learner first, and is erased at once.

Until then the node reports the copy in `Survey.FormerVoters`. If the range has lost most of its disks and that copy is the latest, status says to trust that node first. A trust starts the replica again.

A former voter that missed a split may have the last copy of a part, while its own range is well. It then waits as a follower does before a snapshot with fewer keys, and a trust revives the part from it in the same way;
see [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md). `TestStoryAFormerVoterThatMissedASplitKeepsTheLastCopyOfAPart` shows that. Such a copy stays until the other keys are known to be safe, which may take the controller's word.

Two other designs were rejected. A replica that simply ignored the news could have helped old disks to revive the range with no trust. An order from the controller would have left the copies in place whenever the
metadata range is down, which is when operators trust nodes, and each trust would then have started stale replicas of healthy ranges.

## The tests

The marked test passes unchanged. `TestStoryStatusLeadsToTheCopyOfAFormerVoter` loses all three disks and trusts only what status names. `TestStoryAFormerVoterErasesItsCopyOnceItHearsFromAVoter` shows that
the copy goes, and that the range can move back. The generators no longer excuse a generation that only a former voter had.
They do excuse one that shows only in the replay of a replica which had been erased before its node stopped. Seed 1720023 failed for that reason, with or without the fix.

## The cost

The copy usually stays for one more round trip. While no voter answers, it keeps its disk space, and no range with those keys can move to that node. A report has one more optional field, which older nodes ignore.

An operator who trusts the other nodes first may let the range go on from an earlier copy, and the former voter's is then given up. The metadata range is not covered, because a trust of a former voter relies on the map.
Nor is a replica that had become a learner before its node stopped, which cannot lead.

With real processes, two scenes of the check of the promises that had lost writes pass, and so did a trial in which the metadata range lost its majority too.
