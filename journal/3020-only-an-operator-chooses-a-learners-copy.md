# Only an operator chooses a learner's copy

## The problem

Since [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md), any trust made a leaderless learner stand, and each voter guessed whether to yield. Five fixes refined the guess, with the range's clock, the names of
256 past leaders, the last term followed, and evidence of having lost nothing. Four bugs stayed open: 2640, 2641, 2841 and 2842. The entries for 2641 and 2842 show pairs of runs with the same disks and opposite right answers.

## The options

| Option | Result |
| --- | --- |
| No learner ever stands | It passes the stories of 2640, 2641 and 2841, and fails 15 in which a learner has the only copy. |
| A flag makes the learner stand, and voters never refuse it, but logs are still compared | It passes both stories of 2842. But a voter with the longer log still wins, so the operator's command does nothing in just the case of restored voters that have served since. Not built. |
| The learner commits an entry of a new trust epoch by itself, so that its snapshot outranks every log | It needs no election by a learner. But it cannot be called off, and the controller would stop the voters' nodes as given up even if no voter had heard of it. Not built. |
| Voters erase their replicas when they hear of the adoption | If the learner then dies, the range has no running copy. Not built. |
| **Voters ignore Raft until the learner's snapshot has replaced their replicas** | Built. Nothing is compared, and a voter has a whole copy at every moment. |

## How it works

`node trust --adopt` makes the learner start a trust epoch, apply the writes in its log, and announce itself. A voter that hears it saves a [checkpoint](3021-a-checkpoint-before-a-trust-erases-a-replica.md), empties its log, installs the snapshot,
and counts as trusted. It does so unless its log has an entry of that epoch or a later one, which means that the range has gone on since the command. The learner wins the election, waits until every voter that is up has its copy, and hands over.

- **An adoption expires** after a minute in which no voter took the snapshot, and a restart ends it. Voters now always yield, so a learner that stood for ever would take a healthy range back whenever its link was mended.
- **The learner applies its log first.** It used to stand again after a restart, to save writes that were only in its log. It went by its term, which a plain trust raises too. Now its snapshot has those writes, as far as any split or move in the log.
- **The voter's log is emptied** before the snapshot is installed. Otherwise a voter that is merely ahead keeps the end of its log, and applies it again.
- **Two adoptions** are ordered by their epochs, and within one second by their logs, so that all voters choose the same.
- **A bare `--adopt` is refused if the node has several such learners,** because one that is merely cut off from a healthy range looks the same.

## What is left

A voter that is down throughout an adoption returns like any node that a trust gave up. If restored disks gave it other entries with the same terms and indexes, and its log does not go past the learner's, only an audit finds that.
A voter that has split since the learner's copy does not yield, since the other part is in the way.

## What was deleted

`cell.Writers`, `hasServedSince` in the replica and in the controller, `passesOverLearnerFor`, `followedTerm`, `needsLearnersSnapshot`, `standAgain`, `Inquiry.Intact` and the notice's `disk_hung`. The store still reads and skips the names of leaders.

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
