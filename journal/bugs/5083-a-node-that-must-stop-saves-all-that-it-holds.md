# A node that must stop saves all that it holds

- Bug: recovery-5, leads-14, leads-6, leads-4, and suspects 1 to 4 of a review of the design
- Found by: that review, and two independent tests on real processes
- Tests: `TestANodeThatJoinedInWritesThatWereGivenUpSavesThem`, `TestANodeThatMustStopAdvisesEmptyingItsFolderOnlyOnceAllIsSaved`,
  `TestAStoppingNodeTriesEachCheckpointOnceAndFinishesAfterARestart`, `TestStoryANodeThatStartsOnlyToSaveFindsTheRangesInItsLog`

## How it showed

In each case a node had the last copy of writes that a trust gave up, and told the operator to empty its folder.

| Bug | What it failed to save |
| --- | --- |
| recovery-5, leads-14 | Everything. It had joined in those writes, and that way out had no save. |
| leads-6 | A learner, which the controller had taken out of the report before it chose what to save. |
| leads-4 | Whatever did not fit. It had marked its folder, and would not start again once there was room. |

By reading, a node could also try for ever, if a round of failed saves took longer than the pause before a retry. The new test shows that.

## The cause

Six places answered whether a copy may be erased, and there were three ways for a node to stop. They did not agree.

## The fix

`Host.mayErase` is the one answer. A copy may go if its successor is in the trust epoch of its last entry, or if it has a checkpoint. The controller no longer chooses what to save.

Every way to stop ends in `saveIfGivenUp`. The node saves each copy, trying each once, and advises emptying its folder only if all were saved. A folder that shows that it must stop
is started with no address and a closed outbox, only to finish. It replays its log first, because a range that split off lately is not yet in its store.

A folder that another had replaced gave the same advice with no save, although the runbook has operators start an empty one before a trust. It now saves too, unless a member says that the cell has had no trust
(`TestAReplacedFolderIsSavedUnlessAMemberSaysThatThereWasNoTrust`).

[3180](../3180-a-review-of-jobs-and-trusts-after-a-restore.md) had chosen to save less, to leave the node room. But its proof took a leader from restored disks to have a copy's writes, and it missed learners.

## What is left

- A replica that fails a consistency check is erased with no checkpoint, since it must not serve while one is saved.
- A node that was removed saves nothing. In an ordinary repair it has nothing that the cell lacks, and [a removal now asks](5086-a-node-that-was-down-was-removed-with-its-checkpoints.md).
- A restore with no trust begins no epoch. A later disk is then saved only if a leader contradicts an entry that it knows to be committed.

## The cost

A node that the controller stops now needs room for a copy of all its rows. If its disk is more than about half full, its folder must be copied to a larger one. A controller's reply has no `save` any more.
