# Only an operator chooses a learner's copy

## The problem

Since [1961](bugs/1961-a-former-learner-erases-the-last-copy-of-a-range.md), any trust made a leaderless learner stand, and each voter guessed whether to yield. Five fixes refined the guess, with the range's clock, the names of
256 past leaders, the last term followed, and evidence of having lost nothing. Four bugs stayed open: 2640, 2641, 2841 and 2842. The entries for 2641 and 2842 show pairs of runs with the same disks and opposite right answers.

## The options

| Option | Result |
| --- | --- |
| No learner ever stands | It passes the stories of 2640, 2641 and 2841, and fails 15 in which a learner has the only copy. |
| A flag makes the learner stand, and voters never refuse it, but logs are still compared | It passes both stories of 2842. But a voter with the longer log still wins, so the operator's command does nothing in just the case of restored voters that have served since. Not built. |
| The learner commits an entry of a new trust epoch by itself, so that its snapshot outranks every log | It needs no election by a learner. But it cannot be called off, and the controller would stop the voters' nodes as given up even if no voter had heard of it. Not built. |
| Voters erase their replicas when they hear of the adoption | If the learner then dies, the range has no running copy. Not built. |
| The learner stands for election, and voters ignore Raft until its snapshot has replaced their replicas | Built first, and it passed every story. But if the learner stopped halfway, one voter had its copy and the others their own, and restored disks can have used the same terms and indexes in both. Raft would then join the two histories in silence. A new generator, `TestRivalSeeds`, showed both the interruption and the equal positions within 60 seeds. |
| **The same, but the learner's snapshot ends with an entry of a new epoch, and the voters elect one of themselves** | Built. Nothing is compared, a voter has a whole copy at every moment, and no log can be mistaken for the adopted one. The learner no longer poses as a voter in Raft. |

## How it works

`node trust --adopt` makes the learner start a trust epoch, apply the writes in its log, and announce its copy. The copy is offered with one more, empty entry, whose term is the first of that epoch, which no leader ever has.
A voter whose log ends before that entry saves a [checkpoint](3021-a-checkpoint-before-a-trust-erases-a-replica.md), installs the snapshot, and counts as trusted. A log that ends after it has gone on since the command.
The learner's own log gets the entry only from the new leader, so an adoption that reaches no voter changes no copy.

- **An adoption expires** after a minute in which no voter took the snapshot, and a restart ends it. Voters now always yield, so a learner that stood for ever would take a healthy range back whenever its link was mended.
- **The learner applies its log first,** as far as any split or move in it. It used to stand again after a restart, to save writes that were only in its log. It went by its term, which a plain trust raises too. Any writes after such a change end in its checkpoint.
- **The learner ignores leaders of earlier epochs.** In one seed its answer deposed a leader before its announcement had arrived, and the voters' next leader then outranked the copy.
- **The controller does not stop a voter that yields.** It took a voter with a later move for a node that the trust had given up, as soon as the first voter had the copy.
- **Two adoptions** are ordered by their epochs, and within one second by their lengths, so that all voters choose the same.
- **A bare `--adopt` is refused if the node has several such learners,** because one that is merely cut off from a healthy range looks the same.

## What is left

If the learner stops before most voters have its copy, the others may elect one of themselves. The adopted copy then ends in checkpoints. Preventing that needs voters that wait for a node which may never return.
A voter that has split since the learner's copy does not yield, since the other part is in the way.

## What was deleted

`cell.Writers`, `hasServedSince` in the replica and in the controller, `passesOverLearnerFor`, `followedTerm`, `needsLearnersSnapshot`, `standAgain`, the learner's role as a voter and a leader in Raft, `Inquiry.Intact` and the notice's `disk_hung`. The store still reads and skips the names of leaders.

## Changes to the stories

No scene, seed, limit or check of the history changed. `chooseCopyOf` makes the story's operator add `--adopt` for that node, in the trusts that the story already made, until the range has gone on.
`statusMustNameTheLearner` now requires the exact command with `--adopt`, and makes that choice. Where status lists rivals and the story has chosen none, `doAsStatusSays` runs the voters' commands.

| Story (`TestStory…`) | Change |
| --- | --- |
| `AFormerLearnerKeepsTheLastCopyOfARange`, `ALearnerOfAPartWinsOverAReplicaThatMissedTheSplit`, `ALearnersLaterCopyWinsWhenEveryNodeIsTrustedAtOnce`, `ATrustBringsBackTheMetadataRangeFromALearner`, `ATrustKeepsAWriteThatIsOnlyInALearnersLog`, `AVoterIsWipedAsALearnerPassesOnItsCopy` | One call of `chooseCopyOf`. |
| `StatusLeadsToTheCopyOfALearner`, `ATrustBringsBackARangeFromALearnerThatMissedMoves`, `ALearnerOfAPartWinsOverOldDisksFromJustAfterTheSplit` | Only through `statusMustNameTheLearner`. |
| `ALeaderFromOldDisksDoesNotSweepAheadOfALearner` | The same. A sweep no longer decides anything, so it also requires that status shows the learner with the last write. |
| `TheLaterOfTwoLearnersWins` | Where it trusted every node at once, it adopts both learners. Otherwise it adopts the later one. |
| `AnIntactMinorityWaitsForALearnerWhoseDiskStalls`, `OldDisksThatHaveALeaderWaitForALearnerWhoseDiskStalls`, `VotersThatLostWritesWaitForALearnerWhoseDiskStalls`, `VotersThatRestartedTogetherWaitForALearnerWhoseDiskStalls` | `stallLearner` adopts where it trusted. |
| The stories of 2641 and 2841 | The marks are off. Nothing else. |
| The story of 2640 | The mark is off, and 258 is written out. It has the check of the last row too. |
| Both stories of 2842 | The marks are off. They trusted whatever status named, and now require that it offers the learner's copy, and adopt that. |
| `ALearnerFromBeforeARestoreErasesNoLaterWrite` and its variant with clocks, `VotersKnowThatALearnerLacksTheirWritesWithoutClocks` | Two required that status did not advise the learner, in words that it no longer has. All now require that it lists every copy with its true facts and its command. Their plain trust of the learner must still erase nothing. |

`writers_test.go` went with its code. `TestFormatIsStable` has a count of zero, and a new test reads the old bytes.

Two changes are to the observer, and only the new stories use them. `Ledger.GiveUp` drops the requests of the history that the operator did not choose. `site.forked` stops the comparison of one range's replicas from before the trust, since the story has made them differ.

In `giveUpAMajority`, which two tests with real processes share, the operator also runs `cell adopt`. In a fleet the trusted home is behind its standby, and now stays closed until then. The checks are the same.
`TestReplicasAgreeAfterATrustThatALearnerOutlives` does the same while it compares the replicas, since a closed home writes no entry.

The scene of `adopt_test.go` at first killed two voters as soon as the range had a learner. On a loaded machine the learner then never got its snapshot. It now waits until the transfer is under way, and only cuts the voters off from each other.
