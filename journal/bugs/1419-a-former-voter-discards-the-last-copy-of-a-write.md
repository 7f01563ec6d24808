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

An operator who trusts the other nodes first may let the range go on from an earlier copy, and the former voter's is then given up. That is the loss which `--accept-loss` accepts, and status and the runbook give the order that avoids it.
The metadata range was left out at first; see [1960](1960-a-former-voter-erased-the-last-copy-of-the-metadata-range.md). A replica that had become a learner was still erased at once; see [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md).

With real processes, two scenes of the check of the promises that had lost writes pass, and so did a trial in which the metadata range lost its majority too.

## Review

An independent review asked whether kept copies can pile up, block a move, or displace later writes.

- **The simulation had become less strict.** Its check of convergence fails if a node holds a range that has left it, but it read only `Survey.Replicas`, so a former voter could have stayed for ever unseen. It now fails for those too.
- Two new stories, `TestStoryNoCopyIsLeftOnNodesThatMissedMovesAndSplits` and its twin for a range of five, lose no disk. Nodes miss moves and splits, and return through power cuts and needless trusts. No copy was left, and no write was lost.
- `TestStoryATrustedFormerVoterDoesNotDisplaceVotersThatAreOutOfReach` trusts a stale former voter while the voters are down, with or without one empty disk among them. It took no write, and the voters' later writes survived.
- By reading, a former voter of a copy that was given up is erased with the other replicas of that copy, and a restart makes it a replica that must hear its peers again.
- One cost was not recorded. A former voter that missed a split keeps every part off its node until a voter of its own range answers, and until each other part has offered a copy or the controller has vouched for it.

The review also checked the changes to the generators, which it had not written.

- `forgetErasedLearners` replaces a check that was wrong in seed 1720023, where it expected a generation that the node had erased before it stopped. The new one expects whatever any node had as it stopped, former voters included, which the old one excused.
  It excuses only a generation that no running node has, that no stopped node had, and that has a learner which the range had already dropped. It changes which generation is awaited, and not the check of the writes. It is as strict.
- `isLeftBehind` lost a condition, so the generator empties more disks than before. A simulated node now obeys an order to stop, and loses its disk. Both are stricter.
