# A home that is behind its standby stays closed

## The problem

A restored home used to serve from its old disks, with every link up, and the standby was then backfilled from it. Clients read old values, and one epoch had two histories.
The rule is now that a cold home waits for its standby to compare, and that a home which is behind never goes on in its epoch.

A trial of that rule worked in the plain case. An independent review found two outages in it, and reading it for this change found three holes.

| Finding | In the trial | Now |
| --- | --- | --- |
| The standby's disks are full | It sent no pulls, so its home stayed closed until space was freed. | The home opens within 2 s. |
| The standby is dead, and already failed over | The home stayed closed for the whole backfill: 110 s for 3 MB on a narrow link. | It opens within 7 s, in either order of events. |
| Any pull that only compared opened a range | It could be from before the restore, or from a receiver that had been replaced. | It must name the range's leader, and the receiver confirms its record between learning that name and sending it. |
| A cold range answered pulls | A late pull raised its mark past the standby's position, which hid the loss from the range. | It gives no entries before the comparison. |
| A home that was behind could be backfilled from | Only the directory's reports, which can be late, kept that copy from replacing the standby. | The range gives an incoming copy nothing until it has all that its standby has. |

The last three were found by reading, and each has a unit test in `eval/comparison_test.go`.

## Decisions

**The comparison is a task of its own** (`stream/reopen.go`). It needs no memory, disk space or share of the link's window. A healthy stream sends nothing more than before.

**The home asks for it.** The first version waited for the receiver's next pull. Time from power on until every span has taken a write, in the simulation, as the median and the worst of six seeds:

| Power is cut for 20 s to | Waiting for a pull | With the home's request, and a comparison when a receiver starts |
| --- | --- | --- |
| A cell | 0.28 s, 0.28 s | 0.32 s, 0.34 s |
| A region | 0.28 s, 0.72 s | 0.33 s, 0.72 s |
| Everything | 1.09 s, 1.46 s | 0.42 s, 0.42 s |

To retry every 200 ms would do as well, but each range would then poll a dead cell, or a saturated link, five times a second. Across a link with a round trip of 6 s the home opens in 12.4 s, and in one schedule took over 15 s.

**The home says whether it is behind, and the standby says what to list.** The trial went by the standby's report alone. That stays true after the operator has put the right disks back, so the span was open and could never get a new standby.

**A home that lost no write opens by itself.** A busy stream moves every range's mark, so a range can be behind by nothing but empty entries. The receiver says so once it has compared the whole stream, and the standby is then backfilled in place, as it always was.
To adopt such a home was simpler, but would leave it with no standby to fail over to during the backfill. The verdict is for the whole stream, or a span could take writes that the failover of its neighbor then drops.
It goes by the standby's ranges, so it errs towards asking the operator if one of those also holds a range that was written to.

**A cold home whose standby is failed over is adopted unasked.** It could instead go on in its epoch without that standby. But it may have gone back, and a later comparison by timestamps would then be wrong.
The adoption drops a backfill that is under way, which is its cost. If any follower's cell is up, the directory first waits 3 s for a comparison, which makes the adoption needless or shows that an incoming copy must be kept too.

**`cell adopt` is refused until the standby has compared.** Otherwise it would be a way to force a cold cell open. For a standby that is gone, the failover is that way, and it says what it gives up.

## What failed

- The first comparison ran as a child of the pull that had asked for it, and ended with that pull. No new table ever opened.
- A first plan cleared a harmless loss by raising the range's mark to the standby's position. A salvage uses that mark to find writes that the standby was never sent, so it is a flag instead.
- With the clocks put back, we expected a range's versions to stay behind for as long as the clocks did. They run on by the monotonic clock, so 30 s of refusals spoiled the scene of three stories. They now check that the version is one that the standby had passed.

## Stories that were replaced

Each demanded that a restarted or restored home serve without its standby's word. All are in `internal/lab/sim`, and keep their names unless another is given. Every story still ends by checking that each order is kept or listed.
"Refusal" is `mustNeedAdoption`: 30 s with no answer to a get, a put or a delete, and no change of epoch or standby. The adoption must then raise the epoch by one, and keep the standby's copy.

| `TestStory...` | Replacement | Why it is as strict |
| --- | --- | --- |
| `WhatARestoredHomeHasLostIsKeptForASalvage` | Refusal with the link cut and mended, adoption, and then the new write. | The salvage must still list just the lost order. |
| `ASalvageIsRefusedUntilItCanListWhatARestoredHomeHasLost` | The home is adopted 30 s after the restore. | The loop and its checks are the same, and now cover the wait. |
| `ASalvageBeginsAtTheLastAcknowledgmentAfterARestoreIsUndoneLate`, `ASalvageListsNoDeleteOfAKeyThatTheStandbySkippedDuringARestore` | Refusal and adoption if the standby is reachable. If it is silent, its failover adopts the home. | The same order must be listed, and the same false delete must not. |
| `AStandbyIsKeptThoughARestoreIsUndoneAndThenRepeated`, `AStandbyIsKeptThoughARestoreIsUndoneAfterManyElections` | The same. The restored home is first opened by a comparison that carries no entries (`letCompare`). New leaders come from restarting only the leader. | The two histories, the lost answers and the checks are the same. |
| `ASalvageListsNoDeleteForAKeyWrittenAfterTheClocksWentBackToo` | 5 s of refusal with the link cut, 5 s with it up, adoption, and then the write. | It now also checks that the write's version is one that the standby had passed. |
| `ASalvageTellsALeaderThatTheStandbySawFromOneThatItDidNot` | The same, and a drain of the standby must not open the home. The first new leader comes from restarting only the leader. | The delete must still be listed as certain, and the new key not at all, in all three endings. |
| `ASalvageListsNoFalseDeleteBeforeTheOldStandbyIsChecked` | The same, with the standby failed over before the write and not after. | The checks before and after the standby's own are unchanged. |
| `ASalvageListsALostDeleteOfAKeyFromALeaderThatOnlyAnEarlierStandbySaw` | Only the leader restarts behind the cut. Refusal and adoption follow the restore. | Just that delete must be listed. |
| `ADrainLosesNoWriteThatAStandbySkippedDuringARestoreThatIsUndone` | The drain begins, and the span must refuse and stay until it is adopted. | It must then move, with the skipped order. |
| `ADrainLosesNoWriteThatAStandbySkippedInOneAnswerOfARestoredHome` | None. It failed with the trial, and passes as it was, because the home has lost no write. | |
| `AMoveStandsOnceItsRestoredTargetHasServed`, `AMoveStaysCalledOffOnceItsRestoredHomeHasServed` | The restored cell must refuse for 30 s, and serve once the other is failed over. | The other cell's return must still undo nothing. |
| `ANewLeaderDoesNotTrustItsRangesTimeForLag` | The restarted home must refuse, and is then opened by `letCompare`. | The standby still has nothing new when the write states its lag. |
| `AnOldHomeThatNeverPulledKeepsWhatTheNewHomeHasLost` | The drained case needs refusal and adoption. | The old home still never pulls, and its order must be listed. |
| `AStandbyIsNotReplacedByAReportFromBeforeItsHomeWentBack` | The span must refuse after the trust, and is adopted. | The muted reports are the same, and the order must be listed. |
| `AStandbyIsKeptThoughALateReportSaysThatItFollowsItsRestoredHome`, `AStandbyIsKeptThoughALateReportComesWhileItsHomeIsSilent` | The home must refuse, and the failover of its standby must adopt it and keep the copy. In the first, a late report also comes during the refusal. | The late reports are delivered as before. |
| `ASilentStandbyIsFreedIfItWasCopyingWhenItWasReplaced` | Its scene restarts only the leader, since a cold home would be adopted. A second case restarts the whole home after the replacement, and must wait for the standby's check. | The copy must go unaided in both. |
| `AReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver`, `AReplacedStandbyIsFreedThoughItsHomeRestartsBeforeItReports`, `TheSalvageOfAnUncheckedStandbySaysWhichCellItWaitsFor` | They share that scene, and are otherwise unchanged. | |
| `ASilentStandbyIsFreedThoughItHadNotAcknowledgedSeveralLeaders` | New leaders come from restarting only the leader. It waits 5 s for the home's figure, which now comes after the replacement. | The history must still name three leaders, and the copy must go unaided. |
| `AReplacedStandbyIsKeptThoughItsFailedOverHomeIsRestoredAgain` | The failover passes `OthersStopped`, since only one cell answers, and `Partial`, since other adopted spans may have no standby yet. | It now checks that the watched span was promoted. |
| `AReplacedStandbyIsFreedOnceAnotherCopyHasItsWrites`, the case "the home is failed over" | `AReplacedStandbyIsKeptUntilItIsForgottenIfItsSuccessorIsPromotedWithoutItsWrites` | It required the very erasure that lost a write in [2902](bugs/2902-a-failed-over-home-vouches-for-a-replaced-standby.md). The copy must now stay, list just the write and the delete, and go when it is forgotten. |
| `AWriteThatReachedAReplacedStandbyIsKeptByTheCopyThatOvertookItsSuccessor` | Refusal and adoption follow the restore. The third copy now frees the old standby only once it is the standby itself. | The restore still comes the moment that the old copy is freed. |

`TestStoryAReplacedStandbyIsKeptThoughARestoreOfItsHomeIsUndone` is unchanged but for allowing a span with no standby, since its failovers now adopt the home.
`TestStoryAnUncheckedStandbyOfASpanThatWasGivenUpIsKept` checks its scene by the epoch in which the span was emptied, and not by its number, for the same reason.
In `eval`, `TestAStandbyThatWasDroppedUncheckedIsStillFoundToBeAhead` makes its range cold where it only held an election, because a warm range cannot have gone back.

## Drills that were replaced

Two scenes restart a whole cell while another is cut off from it, and demanded writes to all its keys. Some of those have their standby in the cell that is cut off, which is one of the double faults in which a cold home waits.
`split-brain/heir-restarts` failed for that reason, and `backlog/dead-link` was found by reading. Their faults, load and timing are unchanged.

| Scene | All other keys | The keys that wait |
| --- | --- | --- |
| `split-brain/heir-restarts` | They must take writes after the restart, as before. | They are offered writes, must take none before the failover of their standby, and must take them all after it. |
| `backlog/dead-link` | The same. | The same, until the link is mended. |
