# Reports of single bugs

Each entry says how one bug showed, what caused it, and how it was fixed. They are history: the [known issues](../../docs/known-issues.md) list the bugs that are open,
and [the journal's index](../README.md) the decisions that stand. A routine fix no longer gets an entry.

Many of the fixes for restored disks from 1961 to 2922 repaired the damage afterwards. The rules of [3000](../3000-what-has-lost-its-memory-waits.md), [3020](../3020-only-an-operator-chooses-a-learners-copy.md), [3070](../3070-a-home-that-is-behind-stays-closed.md) and [3110](../3110-a-job-shard-waits-after-a-cold-start.md) replaced that approach.

## Summaries of 700 to 2922

The statuses are as they stood when each row was written. For other entries, the file's name says what happened.

Independent reviews found about 120 bugs at `9fe74d7`. A bug's id names its review and its number there. Ids that begin with `review` were found later,
by reviews of the fixes. Open bugs that nobody has yet worked on have no entry, and are among the [known issues](../../docs/known-issues.md).

| Entry | Bug | Status | What happened | Its test | Does a random generator find it? |
| --- | --- | --- | --- | --- | --- |
| [700](700-replaced-process-votes.md) | replication-1 | fixed | A machine that had been cut off and replaced returned as a full voter, so a range had two leaders, stale reads and lost writes. | `TestAReplacedProcessIsNotHeardWhenItDialsAgain` in `internal/replication/transport` | no |
| [701](701-replaced-machine-reboots.md) | identity-1, identity-12 | fixed | A replaced machine that was switched on again took its name back, or shared one Boot with its replacement and ran beside it. | `TestAReplacedMachineThatIsSwitchedOnDoesNotDriveOutItsReplacement` in `internal/control/membership` | no |
| [702](702-flags-that-contradict-the-cell.md) | replication-2, identity-6 | fixed | A node that restarted, joined or founded with another `--directory` setting than its cell served a second `default` table, whose writes vanished. | `TestANodeWhoseFlagsContradictItsCellIsRefused` in `internal/control/membership` | no |
| [703](703-init-founds-a-second-cell.md) | identity-5 | fixed | Wiped members founded a second cell of the same name because the rest of their cell was silent for half a second. | `TestInitFoundsNoCellWhileAJoinAddressIsSilent` in `internal/control/membership` | no |
| [704](704-replacement-of-a-hung-node.md) | replication-3 | fixed | Peers kept their connections to a hung process, so its replacement was never sent anything. | `TestFramesGoToTheAddressOfALaterProcess` in `internal/replication/transport` | no |
| [705](705-own-cell-by-name.md) | identity-8 | fixed | A node found a namesake cell at the address of a dead peer, and submitted its jobs there. | `TestANodeNamesItsOwnCellAndFleetWhenItCallsThem` in `internal/server/node` | no |
| [706](706-fleet-id.md) | identity-7 | fixed | One node with another fleet's `--directory` merged the two fleets' maps, or carried out a failover in the wrong fleet. | `TestFleetsThatShareAnAuthorityStayApart` in `internal/server/node` | no |
| [707](707-node-with-another-region.md) | identity-9 | fixed | A cell registered with the region of whichever node led it, so a table was placed outside its regions. | `TestANodeWhoseFlagsContradictItsCellIsRefused` in `internal/control/membership` | no |
| [708](708-status-takes-a-namesake.md) | identity-10 | fixed | After a cell was founded again at its old addresses, status called it serving while none of its keys could be read. | `TestANewCellIsNotTakenForTheOneWhoseNameItHas` in `internal/server/adminserver` | no |
| [709](709-trust-reaches-another-node.md) | identity-11 | fixed | `node trust b` made node c trust its disk, because c had taken over b's address. | `TestOnlyTheNodeThatIsMeantTrustsItsDisk` in `internal/control/membership` | no |
| [720](720-an-old-disk-revives-a-range.md) | records-K1, rejoin-5 | fixed | After a range had moved, an old disk, a laggard and a wiped former member elected a leader behind a cut, gave stale reads and lost writes. | `TestStoryAnOldDiskDoesNotReviveARangeWithItsFormerMembers` in `internal/lab/sim` | no, but `TestReunionSeeds` finds it now |
| [721](721-old-disks-of-a-voter-and-a-former-voter.md) | rejoin-1 | fixed | Two nodes got back their disks from before a move, and with a laggard served the old state, though only one of the present voters was bad. | `TestStoryTwoOldDisksOfWhichOneHasLeftDoNotReviveARange` in `internal/lab/sim` | no, but `TestOldFormerVoterSeeds` finds it now |
| [722](722-a-restored-cell-meets-its-lost-map.md) | records-K2, rejoin-3, rejoin-4 | fixed | After every storage disk was restored from a snapshot, one surviving map made nodes erase data, write to the wrong table, or stop for good. | `TestAMapFromALostHistoryIsReplaced` in `internal/control/membership` | no |
| [723](723-two-empty-disks-lose-a-write.md) | records-K9, rejoin-2, operations-5 | fixed | A laggard or a paused leader refilled two wiped disks with its old state, and the range served it where it should have waited. | `TestStoryADeposedLeaderDoesNotRefillTwoEmptyDisks` in `internal/lab/sim` | no, but `TestWipedMajoritySeeds` finds it now |
| [724](724-the-dry-run-of-trust-hides-lost-disks.md) | operations-4 | fixed | `node trust --dry-run` said that nothing waited just before writes were given up, and a directory with five lost disks could not be recovered as documented. | `TestTrustShowsLostDisksBeforeItGivesThemUp` in `cmd/cellstone` | no |
| [725](725-a-node-returns-after-trust.md) | replication-9 | fixed | A node whose writes an operator had given up came back, and leaders then stepped down about 300 times a second. | `TestAReplicaThatALeaderContradictsIsRebuiltAndAcknowledgesNothing` in `internal/replication/replica` | no |
| [726](726-status-calls-a-split-lost-disks.md) | promises-2 | fixed | For a moment after a split, status said that the new range was gone from two disks, and advised `node trust`. | `TestASplitThatOnlyOneNodeHasReportedIsNoLostDisk` in `internal/control/controller` | no |
| [727](727-status-counts-an-empty-disk-as-a-spare.md) | replication-5 | fixed | While a wiped node was being rebuilt, status said that the cell could lose one more node, and losing one stopped its ranges. | `TestANodeThatLacksAReplicaIsNoSpareForIt` in `internal/control/controller` | no |
| [740](740-a-standby-is-kept-until-its-replacement-is-current.md) | fleetsim-3 | fixed | A drain replaced a current standby by a copy that was far behind, so a failover lost ten times the table's lag limit. | `TestStoryAStandbyIsNotReplacedByACopyThatIsFarBehind` in `internal/lab/sim` | no |
| [741](741-a-trusted-directory-begins-an-era.md) | operations-2 | fixed | After `node trust`, the directory forgot a failover and renewed the old home, so two cells sold the last item. | `TestStoryATrustedDirectoryGivesNoOldHomeItsLeaseBack` in `internal/lab/sim` | no |
| [742](742-a-failover-ends-with-its-era.md) | fleetsim-1 | fixed | A restored directory finished a failover that had been called off, stated a false loss, and could give a span two homes. | `TestStoryARestoredDirectoryChecksTheLossOfAFailoverAgain` in `internal/lab/sim` | no |
| [743](743-the-leases-of-a-replaced-directory.md) | identity-2 | fixed | A directory that had been replaced went on renewing leases, so a cell that was failed over served again beside its new home. | `TestACellTakesNoLeaseFromADirectoryOfAnEarlierEra` in `internal/multicell/spanmanager` | no |
| [744](744-a-suspended-machine.md) | records-K7 | fixed | A machine that was suspended woke, and acknowledged writes 11 s after its span had a new home. | `TestStoryAMachineThatWasSuspendedDoesNotServeAfterAFailover` in `internal/lab/sim` | no |
| [745](745-spans-name-cells-by-id.md) | identity-3 | fixed | Through a new directory, an empty cell inherited the spans of a lost cell of the same name, and overwrote their last copy. | `TestACellThatWasFoundedAgainInheritsNoSpanThroughANewDirectory` in `internal/multicell/directory` | no |
| [746](746-routes-to-a-restored-cell.md) | fleetsim-5 | fixed | No cell found a restored directory if the machine that had led it last was gone. | `TestARestoredCellIsFoundThoughItsLastLeaderIsGone` in `internal/platform/rangeclient` | no |
| [747](747-a-standby-that-will-not-return.md) | fleetsim-4 | fixed | The last cell waited for ever for a standby in a cell that had been failed over and forgotten, and refused half of all jobs. | `TestStoryTheLastCellAcceptsJobs` in `internal/lab/sim` | no |
| [748](748-no-standby-where-the-directory-cannot-see.md) | fleetsim-6 | fixed | Spans waited for ever for a standby in a cell that reported only through its neighbors. | `TestStoryASpanFindsAStandbyThoughACellCannotReachTheDirectory` in `internal/lab/sim` | yes, by a generator of lasting faults in an independent review |
| [749](749-a-drain-tries-each-cell.md) | fleetsim-7 | fixed | A drain never ended if the cell that it preferred could not place a copy. | `TestStoryADrainGoesAroundACellThatCannotPlaceACopy` in `internal/lab/sim` | no |
| [750](750-room-in-the-directorys-row.md) | cells-3, records-K6 | fixed | With a full directory row, a failover stored its fence but not its promotion, and the spans stayed fenced for ever. | `TestADirectoryThatHasAcceptedItsTablesCanStoreAFailover` in `internal/multicell/directory` | no |
| [751](751-a-forgotten-cell-is-no-problem.md) | operations-10 | fixed | A cell that was failed over and forgotten stayed a problem in status for ever, and stopped the rolling restart. | `TestACensusAddsUpToAStatus` in `internal/server/adminserver` | no |
| [760](760-copies-that-went-back.md) | operations-1, fleetsim-2, identity-4 | fixed | After a restore or `node trust`, a standby had a silent gap, which a drain then made the home; and a restored home differed from its standby for good. | `TestGoingBackSeeds` and the stories beside it in `internal/lab/sim` | no |
| [761](761-a-broken-stream-kept-its-memory.md) | cells-6 | fixed | A broken stream's receiver kept the memory that it had reserved, so its replacement on the same node fetched one entry in each round trip and never finished. | `TestStoryABrokenStreamLeavesItsMemoryToItsReplacement` in `internal/lab/sim` | yes, by `TestFleetJobSeeds` with seed 301809100301 |
| [762](762-a-receiver-short-of-memory-crawled.md) | cells-7 | fixed | With little stream memory, one range or one page of a backfill took all of it, so the stream fell ever further behind. | `TestRangesThatAreBehindShareThePool` and `TestAWaitingPageLeavesRoomForTheEntriesBeforeIt` in `internal/multicell/stream` | yes, by `TestFleetSeeds` with seed 913149855193 |
| [763](763-a-saved-map-hid-a-new-span.md) | cells-9 | fixed | A failover kept a client's second write and dropped its first, though both were in one stream. | `TestStoryAStreamWaitsForASpanThatOnlyTheSavedMapKnowsOf` in `internal/lab/sim` | no |
| [780](780-salvage-listed-the-sweeps-deletes.md) | records-K10 | fixed | `cell salvage` listed a key as deleted because it had expired in the old home, even though the key was live in the new home. | `TestSalvageListsAClientsDeletesAndNotTheSweeps` in `internal/storage/eval` | yes, by the random load of an independent review's checker |
| [781](781-salvage-forgot-what-it-could-not-write.md) | cells-4 | fixed | `cell salvage --forget` deleted the only copy of the dropped writes, and exited 0, although its output went to a full disk. | `TestSalvageForgetsOnlyWhatItHasWrittenOut` in `cmd/cellstone` | no |
| [782](782-exit-codes-when-output-fails.md) | clients-8 | fixed | With its output on a full disk, an `add` that had taken effect exited 1, and `get` and `scan` exited 0 having written nothing. | `TestOutputThatCannotBeWrittenHasItsOwnExitCode` in `cmd/cellstone/internal/cli` | no |
| [783](783-salvage-forgot-what-it-never-listed.md) | cells-10 | fixed | `cell salvage --forget` also deleted what a second failover had dropped after the listing, if the two spans were halves of one. | `TestForgettingASalvageKeepsWhatALaterFailoverDropped` in `internal/multicell/directory` | no |
| [784](784-salvage-before-the-cutoff-is-known.md) | cells-5 | fixed | While the new home had yet to report its cut-off, salvage listed every write of the epoch as dropped, and exited 0. | `TestStorySalvageWaitsForTheNewHomesCutoff` in `internal/lab/sim` | no |
| [785](785-reconciling-canceled-a-confirmed-order.md) | operations-3 | fixed | The runbook's procedure for salvaged orders canceled, in silence, an order that its shopper had placed again since the failover. | `TestTheRunbookReconcilesSalvagedOrders` in `cmd/cellstone` | no |
| [786](786-a-backup-left-out-a-new-table.md) | records-K8 | fixed | A backup exited 0 without a table that had been written 23 s before its cut, although it held a later write to another table. | `TestABackupHasEveryTableFromBeforeItsCut` in `internal/multicell/backup` | no |
| [787](787-a-restore-across-a-failover.md) | storage-3 | fixed | A failover dropped rows that a running restore had stored, and the restore exited 0 and could not be run again. | `TestARestoreThatSucceedsAcrossAFailoverHasStoredEveryKey` in `internal/multicell/backup` | no |
| [788](788-events-that-were-done-too-soon.md) | operations-7 | fixed | `cellstone events` showed `backup create` as `done` for a backup that had failed and left no file. | `TestTheEventLogSaysDoneOnlyOfWhatIsDone` in `cmd/cellstone` | no |
| [789](789-a-dry-run-passed-a-refused-restore.md) | operations-8 | fixed | `backup restore --dry-run` said that a table of five replicas could be restored into a cell of three nodes. | `TestADryRunRefusesARestoreThatLacksNodes` in `cmd/cellstone` | no |
| [800](800-a-user-id-and-a-pid-namespace-for-each-run.md) | jobs-1 | fixed | A token with only the role `jobs` read the token of a task on the same machine, and overwrote a table with it. | `TestATaskCannotReachAnotherUnlessItsNodeSaysSo` in `internal/jobs/runner` | no |
| [801](801-a-node-believes-no-file-of-a-job.md) | jobs-2 | fixed | A token with only the role `jobs` made a root node kill a process of root's, and delete a folder of root's. | `TestAStatusThatAJobFetchedKillsNobody` in `internal/jobs/runner` | no |
| [802](802-a-copied-disk-reports-no-exit.md) | jobs-6, records-K5 | fixed | A node that started from a copied or moved disk reported its running tasks as lost, and each ran twice at once for about 10 s. | `TestACopiedDiskReportsOnlyTheExitsThatItHasOnRecord` in `internal/jobs/runner` | no |
| [803](803-a-task-is-killed-in-one-step.md) | jobs-7 | fixed | A task that forked, called `setsid` and exited in a loop outlived its lease, and ran beside its successor for 21 s. | `TestATaskThatForksAndExitsInALoopEndsWithItsRun` in `internal/jobs/runner` | no |
| [804](804-no-job-fetches-a-hidden-file.md) | jobs-10 | fixed | A job named the node's `--config` file as a source, and so read its join token. | `TestNoJobGetsAFileThatIsHiddenFromTasks` in `internal/jobs/runner` | no |
| [805](805-a-reason-quotes-no-restricted-job.md) | jobs-13 | fixed | `job status` left out a restricted job's files and command, but a task's reason showed the URL's path or the program. | `TestNoReasonShowsWhatARestrictedCallerMayNotSee` in `internal/jobs/runner` | no |
| [806](806-deleting-folders-of-any-depth.md) | jobs-3 | fixed | A task's deeply nested folders could not be deleted, so the disk stayed full for good, or the node ran out of memory in trying. | `TestFoldersOfAnyDepthAreDeletedAtLittleCost` in `internal/jobs/runner` | no |
| [807](807-a-task-is-charged-for-what-it-fetches.md) | jobs-9 | fixed | A file that the disk could not hold failed a neighbor's job, while its own job was retried without end. | `TestATaskIsChargedForTheFilesThatItIsFetching` in `internal/jobs/runner` | no |
| [808](808-a-node-whose-disk-hangs-gives-up-its-leases.md) | jobs-5 | fixed | On a node whose disk hung, a dead task stayed "running" and "healthy", and was never run again. | `TestStories` in `internal/jobs/scheduler` | no |
| [820](820-dated-expiries-after-clocks-were-ahead.md) | suspects-2 | fixed | After all of a cell's clocks had been a day ahead for five seconds, a key that was given a date an hour away was deleted at once. | `TestExpiriesAreInTheCellTimeAfterClocksWereAhead` in `internal/storage/eval` | no |
| [821](821-an-expired-certificate-at-a-nodes-start.md) | suspects-1 | fixed | A node that had just started accepted an expired certificate, whose holder made a permanent admin's token with one request. | `TestANodeWithoutTheCellTimeRefusesAnExpiredCertificate` in `internal/server/node` | no |
| [822](822-a-refused-multi-or-exec.md) | clients-1 | fixed | Under overload a Redis MULTI was refused and its commands then ran unguarded, or an EXEC was refused and later commands were queued for ever. | `TestTheCommandsOfARefusedMULTIDoNotRun` in `internal/server/redis` | no |
| [823](823-one-deadline-for-a-redis-command.md) | promises-1 | fixed | With no fault, a Redis command waited for 8 s behind others, so its client sent it three times, and one INCR counted three times. | `TestACommandsWaitForOtherConnectionsCountsTowardItsTimeout` in `internal/server/redis` | no |
| [824](824-an-empty-guard.md) | clients-6 | fixed | `cellstone txn` took an empty `min:` for no guard, so stock went to -4, and it changed characters in the strings of a JSON file. | `TestAGuardThatIsEmptyOrFalseIsAnError` in `cmd/cellstone/internal/cli` | no |
| [825](825-redis-reads-beside-refused-writes.md) | clients-7, suspects-15 | fixed | On full disks, or beyond a lag limit, three quarters of Redis reads were refused because another client's write was. | `TestReadsAndDeletesGoOnBesideWritesThatFullDisksRefuse` in `internal/server/redis` | no |
| [826](826-replies-lost-at-a-planned-stop.md) | clients-5 | fixed | A node that was stopped on purpose dropped the replies to Redis commands that had taken effect. | `TestClosingDeliversTheRepliesOfAClientThatIsStillSending` in `internal/server/redis` | no |
| [827](827-a-tasks-token-from-an-expired-certificate.md) | suspects-16 | fixed | An expired certificate could sign a task's token with any rights, and one token had many spellings. | `TestAnExpiredCertificateSignsNoTokenForALaterLease` in `internal/auth/credentials` | no |
| [828](828-ten-thousand-tokens.md) | aging-6 | fixed | After a fleet had had 10,000 tokens, no machine could join, though none of them was valid. | `TestTokensThatExpiredLongAgoDoNotKeepNodesFromJoining` in `internal/auth/credentials` | no |
| [840](../840-marking-known-bugs.md) | none; this is how every open bug is tested | fixed | Open bugs had no tests in the project, because Go has no way to say that a test is expected to fail. | `TestAMarkJudgesItsTest` and `TestTheReadmeListsExactlyTheMarkedBugs` in `internal/lab/knownbug` | no |
| [851](851-a-new-home-that-was-named-as-closed.md) | stories-1 | fixed | A failover's answer named a healthy new home among those that had yet to serve. | `TestStoryAFailoverDoesNotNameANewHomeThatServes` in `internal/lab/sim` | no |
| [852](852-packet-loss-that-begins-everywhere.md) | stories-3 | fixed | When all of a cell's links began to lose packets together, one node was often called sick, and gave up its leaderships. | `TestLossThatBeginsEverywhereNeverMakesANodeSick` in `internal/replication/sickness` | no |
| [860](860-a-check-of-the-promises-after-the-first-fixes.md) | review-860 | fixed | An independent review found no lost write in 39 fault scenes, but one client's remote reads go backward after a standby's whole cell is restored. | `TestRemoteReadsWaitForAStandbyThatWentBack` in `client`; [entry 927](927-remote-reads-went-backward-after-a-restore.md) has the fix | no |
| [865](865-a-backup-while-clocks-are-behind.md) | review-865 | fixed | With most of a cell's clocks a day behind, a backup dated every expiry a day early, so a restore would have left out live keys. | `TestABackupHasTrueExpiriesWhileItsCellsClocksAreBehind` in `internal/storage/eval` | no |
| [866](866-a-former-home-with-a-lead.md) | review-866 | fixed | A range that was two minutes ahead became the standby and then the home again, and its keys expired two minutes late. | `TestStoryExpiriesSurviveADrainOfACellWhoseClocksWereAhead` in `internal/lab/sim` | no |
| [867](867-a-failover-of-over-1024-spans.md) | review-867 | fixed | A stream kept the cut-offs of only 1,024 spans, so a salvage would have listed all that the others had written in their epoch. | `TestAFailoverOfManySpansKeepsEveryEndUntilItIsCollected` in `internal/multicell/stream` | no |
| [868](868-a-salvage-after-a-cell-went-back.md) | review-868 | fixed | After a failover to a standby with a gap, salvage listed every write of the epoch, with `uncertain` false. | `TestStoryASalvageAfterAFailoverToAGapIsUncertain` in `internal/lab/sim` | no |
| [869](869-a-restore-into-a-cell-that-goes-back.md) | review-869 | fixed | If a home lost restored rows through `node trust` or a rollback of its disks, the restore did not notice. | `TestARestoreLoadsAgainWhatAHomeThatWentBackHasLost` in `internal/multicell/backup` | no |
| [870](870-a-redis-command-that-waits-in-the-kernel.md) | review-870 | fixed | An INCR at the end of a pipeline of 128 KiB was applied 3.9 s after it was sent, though the timeout was 1 s. | `TestACommandsWaitInTheKernelCountsTowardItsTimeout` in `internal/server/redis` | no |
| [871](871-a-tasks-token-after-clocks-were-ahead.md) | review-871 | fixed | A token for a lease whose epoch was a year ahead was refused once the certificate that signed it had expired. | `TestATaskKeepsItsTokenThoughItsCellsClocksWereOnceAhead` in `internal/auth/credentials` | no |
| [875](875-a-peer-forgot-a-replacement.md) | review-875 | fixed | Two nodes answered a replacement without having saved it, restarted, and then counted the replaced process as a voter again. | `TestAProcessCannotRejoinThroughAPeerThatHasNotSavedIt` in `internal/replication/transport` | no |
| [876](876-a-replaced-machine-called-itself.md) | review-876 | fixed | A replaced machine whose host name had passed to its replacement drove the replacement out when it was switched on. | `TestAReplacedMachineThatResolvesItsNameToItselfStaysOut` in `internal/control/membership` | no |
| [877](877-init-before-the-cell-calls.md) | review-877 | fixed | Wiped nodes founded a second cell, although the rest of their cell was up and could reach them. | `TestInitFoundsNoCellOnAWipedNodeThatItsCellIsLookingFor` in `internal/control/membership` | no |
| [883](883-a-span-manager-that-went-back.md) | review-883 | fixed | After a cell's metadata range alone went back, its nodes and receivers ignored every new map, and moves never ended. | `TestStoryASpanManagerThatHasGoneBackIsStillObeyed` in `internal/lab/sim` | no |
| [884](884-a-gap-found-during-a-failover.md) | review-884 | fixed | A failover that began before a standby's gap was noticed stated a small loss, and promoted the copy with the gap. | `TestStoryAFailoverIsCalledOffForAGapThatIsFoundMeanwhile` in `internal/lab/sim` | no |
| [885](885-jobs-that-a-restored-home-lost.md) | review-885 | fixed | After a home was restored from old disks, the standby that had its accepted jobs was deleted, with only a line in the log. | `TestStoryAJobOutlivesARestoreOfItsHome` in `internal/lab/sim` | no |
| [886](886-a-failover-to-a-restored-standby-of-jobs.md) | review-886 | fixed | A failover promoted a standby that had been restored from old disks, and did not say that accepted jobs were missing. | `TestStoryAFailoverToARestoredStandbySaysThatJobsMayBeLost` in `internal/lab/sim` | no |
| [887](887-a-standby-replaced-without-a-comparison.md) | review-887 | fixed | A standby with the only copy of confirmed writes was deleted, because it was replaced before it could compare itself with its restored home. | `TestStoryAStandbyThatCannotBeComparedKeepsWhatItsHomeHasLost` in `internal/lab/sim` | no |
| [888](888-deletes-that-a-restored-home-lost.md) | review-888 | fixed | A key whose delete had reached the standby came back when its home was restored, and no salvage listed it. | `TestStoryASalvageListsTheDeletesThatARestoredHomeHasLost` in `internal/lab/sim` | no |
| [889](889-a-standby-that-went-back-to-before-a-split.md) | review-889 | fixed | A trusted range of a standby was wider than the receiver knew it to be, and refused every delivery. | `TestStoryAStandbyThatGoesBackToBeforeASplitIsBackfilled` in `internal/lab/sim` | no |
| [890](890-a-new-home-that-went-back-to-the-middle-of-its-move.md) | review-890 | fixed | A new home was restored from disks that were copied during its move, and the last writes before the move were then in no copy and no salvage. | `TestStoryANewHomeThatGoesBackToTheMiddleOfItsMoveIsNoticed` in `internal/lab/sim` | yes, by `TestGoingBackSeeds` with seed 88603 |
| [891](891-a-run-gets-no-user-id-that-is-in-use.md) | review-891 | fixed | A run could get the user ID of an account, or of a process that held no visible ticket, and its guard would then kill that user's processes. | `TestARunGetsNoUserIDThatAProcessOrAnAccountHas` in `internal/jobs/runner` | no |
| [892](892-a-checksum-alone-gets-no-cached-file.md) | review-892 | fixed | A job that knew only a file's checksum got the file that another job had fetched from a secret URL. | `TestAChecksumAloneGetsNoJobTheFileOfAnother` in `internal/jobs/runner/fetch` | no |
| [893](893-open-files-of-a-task-in-a-container.md) | review-893 | fixed | On a root node in a container, a task that filled the disk with an open, deleted file was never evicted. | `TestRootInAContainerKeepsTasksApartAndMeasuresTheirFiles` in `internal/jobs/runner` | no |
| [900](900-a-successor-waits-for-the-ranges.md) | review-900 | fixed | A new directory failed over, with no `cell vouch`, a cell that the old directory could still renew, so a span could have two homes. | `TestANewDirectoryFailsOverNoCellWhoseRangesItHasNotReached` in `internal/multicell/directory` | no |
| [901](901-the-time-comes-before-a-commit.md) | review-901 | fixed | A leader that had been frozen with both its clocks acknowledged a write after its span had a new home, because a Raft message reached it before any heartbeat. | `TestStoryAFrozenLeaderLearnsTheTimeBeforeItAnswers` in `internal/lab/sim` | no |
| [902](902-a-lag-counts-a-freeze.md) | review-902 | fixed | A standby whose machine had been frozen with its monotonic clock for 20 s stated a lag of 5 s, when the link had been dead for 25 s. | `TestStoryALagCountsAFreezeOfTheStandbysMachine` in `internal/lab/sim` | no |
| [903](903-a-freeze-is-forgotten-at-a-restart.md) | review-903 | fixed | A node that restarted after its machine had been frozen with its monotonic clock stated a lag of 5 s, when the link had been dead for 25 s. | `TestStoryALagCountsAFreezeFromBeforeARestart` in `internal/lab/sim` | no |
| [904](904-a-dropped-failover-is-answered.md) | review-904 | fixed | If an era began just after the fence, the call for a failover got no answer, and the spans stayed fenced until it timed out. | `TestAFailoverThatANewEraDropsIsAnsweredAtOnce` in `internal/multicell/directory` | no |
| [910](910-a-node-that-returned-after-trust-erased-later-writes.md) | review-910 | fixed | A node that an operator had given up came back with a later generation of each range, and the replicas that held every write since erased themselves. | `TestANodeThatReturnsAfterTrustErasesNoLaterWrite` in `cmd/cellstone` | no |
| [911](911-a-new-term-erased-the-mark-of-a-refilled-replica.md) | review-911 | fixed | A snapshot on a new disk lost its mark in the log when a peer raised its term, so after a restart it no longer counted as a blank. | `TestARefilledReplicaKeepsItsMarkThroughANewTerm` in `internal/replication/replica` | no |
| [912](912-a-story-of-leases-passed-for-another-reason.md) | review-912 | fixed | A story that demands a refusal for lack of a lease passed only because its range had no leader. | `TestStoryAReplacedStandbyCannotRenewANodeWithAnOldMap` in `internal/lab/sim` | no |
| [913](913-a-restore-does-not-undo-a-revoked-certificate.md) | review-913 | fixed | A node that only the lost history had removed exited with the advice to empty its folder, although the restored cell needed its replicas. | `TestARemovedNodeSaysHowToReturnWithItsData` in `internal/auth/credentials` | no |
| [920](920-a-repeated-restore-into-a-cell-that-goes-back.md) | review-920 | fixed | A restore that was run again exited 0 without a key that it had loaded, after the home went back. | `TestARepeatedRestoreLoadsAgainWhatItsHomeHasLost` in `internal/multicell/backup` | no |
| [925](925-remote-reads-went-backward-for-one-client.md) | clients-3 | fixed | When a standby was replaced by a slower one, one Go client read at watermark 2000 and then at 1000, in one epoch. | `TestRemoteReadsOfTwoRangesDoNotGoBackwardWhenTheStandbyIsReplaced` and `TestRemoteReadsOfOneKeyDoNotGoBackwardAfterAMoveThatTheClientMissed` in `client` | no |
| [926](926-remote-reads-went-backward-through-a-gateway.md) | clients-4 | fixed | While a standby was replaced by a slower one, one token read a count of 187 through a node, and another token then read 151 through the same node. | `TestRemoteReadsOfClientsThatShareWatermarksDoNotGoBackward` in `client`, and `TestForwardersShareTheirWatermarks` in `internal/server/node` | no |
| [927](927-remote-reads-went-backward-after-a-restore.md) | review-860 | fixed | One Go client read a count of 27 at a standby, and then 9 in the same epoch, after all the disks of that cell were restored. | `TestRemoteReadsWaitForAStandbyThatWentBack` in `client` | no |
| [930](930-the-list-of-processes-outgrew-a-full-disk.md) | review-930 | fixed | In a large cell, a node with a full disk could not save its list of processes, so no peer that restarted could rejoin through it. | `TestANodeOfALargeCellSavesProcessesOnAFullDisk` in `internal/control/membership` | no |
| [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) | review-931 | partly fixed | On a connection that always had commands waiting, an INCR was refused as late 61 ms after it was sent, though the timeout was 2 s. | `TestACounterThatIsNotLateRunsOnAConnectionThatIsAlwaysBusy` in `internal/server/redis` | no |
| [935](935-a-majority-that-was-given-up-serves-again.md) | review-935 | partly fixed | Nodes that `node trust` had given up started while the trusted nodes were down, and acknowledged a write that the cell did not keep. | `TestAMajorityThatWasGivenUpStopsForGoodOnceItMeetsATrustedNode` in `cmd/cellstone` | no |
| [936](936-a-restarted-replica-took-its-peers-for-given-up.md) | review-936 | fixed | A replica that restarted just after `node trust` took sound peers for empty disks, and kept waiting for them. | `TestARestartedReplicaBelievesPeersThatAppliedAChangeFromBeforeTheTrust` in `internal/replication/replica` | no |
| [937](937-two-trusts-give-the-same-count.md) | review-937 | fixed | A replica on a trusted disk was dropped by a move that had been given up, because that move came after an earlier trust which the disk had missed. | `TestAMoveThatASecondTrustGaveUpDropsNoReplica` in `internal/replication/replica` | no |
| [940](940-a-frozen-leader-trusts-its-permits.md) | review-940 | fixed | A range's leader that had been frozen with both its clocks accepted a task's write after the task's successor had begun, which breaks P11. | `TestStoryAFrozenLeaderTakesNoWriteUnderAnExpiredPermit` in `internal/lab/sim` | no |
| [945](945-a-new-directory-leader-and-a-restored-standby-of-jobs.md) | review-945 | fixed | A failover to a restored standby did not say that accepted jobs may be missing, because the directory had a new leader. | `TestStoryANewDirectoryLeaderKnowsThatARestoredStandbyMayLackJobs` in `internal/lab/sim` | no |
| [946](946-a-new-directory-leader-and-a-silent-standby.md) | review-946 | fixed | A write that had waited for the standby was at no home and in no salvage, after its home was restored and the silent standby was failed over. | `TestStoryANewDirectoryLeaderKeepsASilentStandbyThatIsAheadOfItsHome` in `internal/lab/sim` | no |
| [947](947-remote-reads-across-the-spans-of-a-stream.md) | review-947 | fixed | One Go client read a span at watermark 2000, and then another span of the same stream at 1000, after their standby was replaced. | `TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsReplaced` in `client` | no |
| [948](948-a-learner-that-outlives-a-trust.md) | review-948 | fixed | In one of 60 new seeds, two replicas of a range had different contents at the same log index after `node trust`. | `TestReplicasAgreeAfterATrustThatALearnerOutlives` in `internal/lab/sim` | yes, by `TestGoingBackSeeds`, with seed 94538 |
| [949](949-a-salvage-lists-a-delete-that-nobody-made.md) | review-949 | fixed | After a home and a range of its standby had both gone back, a salvage listed as deleted a key that the standby had merely lost. | `TestStoryASalvageListsNoDeleteForKeysThatTheStandbyHasLost` in `internal/lab/sim` | no |
| [1000](1000-a-trust-that-took-effect-in-some-ranges.md) | review-1000 | fixed | Nodes that were given up returned before the trusted metadata range had elected a leader, and the cell ended with no working copy of that range. | `TestAMoveThatWasGivenUpDropsNoReplicaThatHasYetToElectALeader` in `internal/replication/replica` | no |
| [1001](1001-elections-that-wait-for-slow-disks.md) | replication-4, suspects-4 | fixed | With one node dead and another syncing in 600 ms, or with every disk syncing in 1.1 s, ranges elected no leader and even reads failed. | `TestStoryAnElectionWaitsForAVoterWithASlowDisk` in `internal/lab/sim` | no |
| [1002](1002-a-hung-leader-with-unfit-followers.md) | replication-6 | fixed | A leader with a hung disk answered nothing, and did not hand over, because one follower had a wrong clock and the other was low on space. | `TestStoryALeaderWhoseDiskHangsYieldsToFollowersThatAreOnlyUnfit` in `internal/lab/sim` | no |
| [1003](1003-a-large-write-on-a-slow-link.md) | records-K16 | fixed | On a link of 100 Mbit/s inside a cell, ten writes of 2 MiB caused 182 elections. | `TestALargeFrameOnASlowLinkShowsThatItsSenderIsAlive` in `internal/replication/transport` | no |
| [1004](1004-a-repair-across-a-cut-link.md) | replication-8 | fixed | A range stayed at two copies for good, because one link between its leader and the node that was chosen for the third was cut. | `TestStoryARepairGoesElsewhereIfItsLeaderCannotReachTheNewReplica` in `internal/lab/sim` | no |
| [1005](1005-a-move-of-a-range-that-was-given-up.md) | replication-10 | fixed | `node remove` said that an empty node held a replica, because the planner still had a move for a range that the cell had given up. | `TestAnEmptyNodeCanBeRemovedAfterAMovingRangeIsGivenUp` in `internal/control/controller` | no |
| [1006](1006-old-failures-held-back-repair.md) | aging-7 | fixed | After several machines had died and been replaced, repair slowed down and then stopped, because the dead nodes still counted as missing. | `TestStories/old-failures` in `internal/control/controller` | no |
| [1007](1007-the-rows-of-abandoned-ranges.md) | aging-4 | fixed | Each new controller read the rows of every range that its cell had ever given up, and past a million it could not read them in time. | `TestANewControllerReadsNoMoreAsCopiesComeAndGo` in `internal/control/controller` | no |
| [1020](1020-a-new-table-stopped-the-streams.md) | cells-1 | fixed | After `table create` in a fleet with one dark rack, the lag of all tables grew without bound, and writes that waited for a standby failed. | `TestStoryANewTableDoesNotStopTheStreamsOfTheOthers` in `internal/lab/sim` | no |
| [1021](1021-a-failover-exited-0-while-a-range-did-not-serve.md) | records-K11 | fixed | `cell failover` exited 0 although a range of a promoted span had lost its majority in the new home. | `TestStoryARepeatedFailoverNamesANewHomeWhoseRangeHasLostItsMajority` in `internal/lab/sim` | no |
| [1022](1022-a-lag-limit-lapsed-after-a-failover.md) | records-K14 | fixed | A promoted span of a table with a lag limit of 1 s took writes 20 s later, with no standby at all. | `TestStoryAPromotedSpanWithALagLimitRefusesWritesUntilItHasAStandby` in `internal/lab/sim` | no |
| [1023](1023-a-lost-span-could-not-be-given-up.md) | cells-8 | fixed | After the loss of a cell with a `--no-standby` table, its keys could never be written again, no table could be backed up, and no new cell could take the name. | `TestStoryASpanWhoseCopiesAreAllLostCanBeGivenUp` in `internal/lab/sim` | no |
| [1024](1024-the-directory-dies-in-mid-move.md) | suspects-10 | partly fixed | 30 s after the directory died during a drain, half of the keys could not be read, and status said that the cells go on without it. | `TestStatusSaysThatASpanInMidMoveWaitsForTheDirectory` in `internal/server/adminserver` | no |
| [1040](1040-a-saturated-link.md) | cells-2 | partly fixed | Through a link of 2 Mbit/s with 6 s of queue, streams advanced at 0% of real time, and a home served nothing for 40 s of 50. | `TestStoryStreamsShareASaturatedLinkAndThenDrain` in `internal/lab/sim` | no |
| [1041](1041-writes-that-wait-for-a-standby-that-is-behind.md) | suspects-14 | fixed | With a delay of 1 s each way, `put --wait-remote` in a busy range and `job run` failed, whatever their timeout. | `TestStoryAWriteWaitsForAStandbyThatIsFarBehindABusyRange` in `internal/lab/sim` | no |
| [1042](1042-the-clocks-of-a-stream-in-a-large-cell.md) | aging-2 | fixed | In a cell of 30 nodes, a restart of a stream's replicas after its home was lost had the failover refused with `lag_unknown`. | `TestStoryALossIsStillBoundedInACellOfMoreThanAFewNodes` in `internal/lab/sim` | no |
| [1043](1043-a-backup-on-a-narrow-link.md) | suspects-13 | fixed | A backup of eight values of 1 MiB over 2 Mbit/s gave up after 134 s. | `TestATransferOutlastsItsTimeoutWhileBytesAreMoving` in `internal/platform/rangeclient` | no |
| [1044](1044-a-backfill-from-an-overloaded-home.md) | load-7 | fixed | After four minutes a page had 64 KiB, where four times the span's writes would have been 200 KiB. | `TestABackfillFromAnOverloadedHomeReachesFourTimesItsSpansPace` in `internal/multicell/stream` | no |
| [1045](1045-many-ranges-on-a-saturated-link.md) | review-1045 | partly fixed | In the simulation, through 2 Mbit/s, the stated lag of a stream with many ranges grew almost as fast as time passed. | `TestStoryAStreamOfManyRangesAdvancesOnASaturatedLink` in `internal/lab/sim` | no |
| [1060](1060-rows-that-are-read-ahead.md) | load-3 | fixed | A reader's 50 KB of legal transactions took a node to three times its `--memory`. | `TestRowsThatAreReadAheadStayWithinTheirLimit` in `internal/storage/store` | no |
| [1061](1061-a-stranger-holds-answers-open.md) | suspects-7 | fixed | With 2 MiB of HTTP/2 requests and no token, a caller took a node with `--memory 256MiB` to 1.5 GiB. | `TestRepliesThatNobodyReadsAreBoundedWithOrWithoutAToken` in `internal/server/node` | no |
| [1062](1062-listeners-count-what-they-hold.md) | clients-2 | fixed | Any token could take a node from 50 to 5,000 MiB in four ways, or shut other gRPC and JSON callers out for good. | `TestAMessageOfCountlessEmptyOpsIsRefusedBeforeItIsDecoded` in `internal/server/gateway` | no |
| [1063](1063-forwarders-get-around-a-cut-link.md) | records-K4 | fixed | While one link between two nodes was cut, calls that either node forwarded failed for every key that the other led. | `TestJSONAndRedisAreServedAtBothEndsOfACutLink` in `internal/server/node` | no |
| [1064](1064-the-listeners-limits-add-up.md) | review-1064 | fixed | Ten kinds of flood at once, from one reader's token and from strangers, took a node with `--memory 512MiB` to 548 MiB. | `TestFloodsOnEveryListenerAtOnceFitInMemoryAndLeaveRoomForOthers` in `internal/server/node` | no |
| [1080](1080-a-scan-listed-an-expired-key.md) | clients-9 | fixed | After 2,048 expired keys in a row, a scan through gRPC or JSON listed the last of them, with `found` set to false. | `TestAScanGoesOnPastExpiredKeysAndListsNoneOfThem` in `internal/server/gateway` | no |
| [1081](1081-a-sound-store-was-called-corrupt.md) | storage-5 | fixed | If a compaction added blob files just as a store opened, the check for missing blob files failed, and the node set its sound store aside. | `TestACompactionThatAddsBlobFilesDoesNotMakeASoundStoreLookCorrupt` in `internal/storage/store` | no |
| [1082](1082-a-quiet-node-got-slower-every-minute.md) | aging-1 | fixed | Under about 100 writes and 100 scans a second in a table with a standby, the p99 rose from 23 ms to 163 ms in 22 minutes, and nodes held elections with no fault. | `TestAQuietRangeWithAStandbyCostsNoMoreAsTheHoursPass` in `internal/storage/store` | no |
| [1083](1083-a-scan-over-deleted-keys-froze-its-node.md) | storage-4 | fixed | One scan over 200,000 keys that had just been deleted held the event loop for over a second, and the cell held three elections. | `TestAScanOverDeletedKeysGoesThroughTheBufferOnlyAFewTimes` in `internal/storage/store` | no |
| [1084](1084-overloaded-disks-answered-nothing.md) | load-1 | fixed | Offered three times the reads that its disks could do, a cell refused none of them, and answered none in time. | `TestAConnectionThatIsOfferedMoreThanTheDiskCanReadRefusesTheExcess` in `internal/server/node` | no |
| [1085](1085-readers-used-up-threads-and-files.md) | load-2 | fixed | Sixty clients that read from a slow disk took a node to its limit of 1,000 threads, and 400 took one to its limit of 1,024 files. Each time the node exited. | `TestAllOfANodesConnectionsShareABoundedNumberOfReaders` in `internal/server/node` | no |
| [1086](1086-a-node-outgrew-its-memory.md) | load-4 | fixed | A node that was built with cgo, as a plain `go build` does, passed `--memory` as its data grew, and was killed where it was held to that. | `TestABlockCacheThatManyThreadsFillTakesItsMemoryOnlyOnce` in `internal/server/node` | no |
| [1087](1087-some-replicas-got-no-filter.md) | load-5 | partly fixed | A restarted node with more than one key for every 48 bytes of `--memory` gave full-size filters to its first replicas and none to the rest, and a busy cell then refused calls. | `TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory` and `TestNewKeysStayCheapWhenKeysFarOutgrowTheMemoryForFilters` in `internal/storage/store`, and `restart-on-a-large-store.py` in `internal/lab/knownbug/reproduce`, which is marked as expected to fail | no |
| [1100](1100-one-full-disk-and-one-other-fault-stopped-reads.md) | replication-7, records-K3 | fixed | A follower with an exhausted disk dropped an entry that the range could not commit without it, because the other follower was cut off or hung, and every read waited behind that entry. | `TestStoryAnExhaustedDiskStillCommitsWhenItsOtherPeerCannot` in `internal/lab/sim` | no |
| [1101](1101-status-counted-a-replica-on-a-full-disk.md) | suspects-8 | fixed | Status said that the cell could lose one more node while a replica was far behind on a full disk, and still said "serving" after that loss had stopped ranges. | `TestAReplicaThatIsBehindOnAFullDiskIsNoSpare` in `internal/control/controller` | no |
| [1102](1102-a-change-of-the-metadata-range-waited-for-disk-space.md) | storage-2 | fixed | On full disks, a drain made every member of the metadata range stop applying entries, and reads failed after the next election. | `TestAChangeOfTheCellGroupDoesNotWaitForDiskSpace` in `internal/replication/multiraft` | no |
| [1103](1103-snapshots-filled-the-disks.md) | storage-1 | fixed | A repair sent nodes snapshots that did not fit, the half-written files filled their disks, and the cell refused writes until those nodes were restarted. | `TestASnapshotThatRunsOutOfSpaceIsDeletedAndNotTakenAgainAtOnce` in `internal/replication/snapshot` | no |
| [1104](1104-a-compaction-took-the-last-space.md) | suspects-5 | fixed | After ordinary writes had been refused, a compaction filled the disk and waited for more space while it kept its output, so that the user could not delete anything. | `TestACompactionThatDoesNotFitGivesItsSpaceBack` in `internal/storage/store` | no |
| [1105](1105-a-standby-with-full-disks-could-not-be-promoted.md) | suspects-6 | fixed | A failover to a standby that had a little less than `--min-free-space` was refused, with the false reason that the standby did not answer. | `TestStoryAStandbyWithFullDisksIsPromoted` in `internal/lab/sim` | no |
| [1106](1106-the-fourth-start-on-a-full-disk.md) | suspects-11 | fixed | Each start on a full disk took files from the reserve and none came back, so the fourth waited for space and its cell answered no reads. | `TestTheLogAndTheStoreOpenAgainAndAgainOnAFullDisk` in `internal/server/node` | no |
| [1107](1107-refused-writes-crowded-out-reads.md) | load-6 | fixed | Callers resent writes to a cell whose disks were full, and 12 to 30% of a few reads ended as `overloaded` or timed out. | `TestOnFullDisksWritesGiveWayToReads` in `internal/replication/admission` | no |
| [1120](1120-a-refused-job-ran.md) | suspects-9 | fixed | `job run` exited 3, which says that nothing was changed, and the job ran. | `TestNoCommandIsRefusedAfterAnAttemptThatMayHaveTakenEffect` and `TestNoCommandIsRefusedWhileItWaitsForItsOwnChange` in `cmd/cellstone/internal/cli` | no |
| [1121](1121-a-failover-waited-for-a-paused-node.md) | records-K12 | fixed | The failover finished after 10 s, but the command waited for its whole timeout, because the node that took its request was paused. | `TestACommandLeavesANodeThatIsPausedInMidCall` in `cmd/cellstone/internal/cli` | no |
| [1122](1122-a-writer-could-move-a-ranges-clock.md) | records-K15 | fixed | One write moved a range's clock nine years ahead, and a later failover stated that date as the cut-off of the whole stream. | `TestStoryAClientCannotMoveAFailoversCutOffIntoTheFuture` in `internal/lab/sim` | no |
| [1123](1123-a-step-back-was-taken-for-a-freeze.md) | review-1123 | fixed | After every wall clock stepped back by a minute, a failover stated a possible loss that was a minute too long, and was refused for it. | `TestClocksThatStepBackTogetherAreNotTakenForAFreeze` in `internal/replication/celltime` | no |
| [1124](1124-no-alert-for-a-cell-that-is-cut-off.md) | operations-6 | fixed | A cell was cut off and refused every read for over a minute, and no critical alert was even pending. | `TestACellThatIsCutOffSaysThatItIsUnleased` in `internal/server/adminserver`, and two stories in `deploy/prometheus/alerts_test.yml` | no |
| [1125](1125-status-called-served-keys-out-of-reach.md) | records-K13 | fixed | A node whose cell was cut from the two others said "Some keys are out of reach", although no write failed. | `TestACellThatOthersCanReachIsNotCalledOutOfReach` and `TestANodeThatReachesNobodySaysWhoseViewItGives` in `internal/server/adminserver` | no |
| [1126](1126-a-cell-that-was-cut-off-denied-a-table.md) | clients-10 | fixed | A cell answered `unknown_table` for a table that had been created while it was cut off, so the caller did not try again. | `TestKeysAmongCells` in `cmd/cellstone` | no |
| [1127](1127-the-maintenance-of-a-retired-domain.md) | operations-9 | fixed | After the last node of a domain under maintenance was removed, that maintenance could not be ended, and blocked every other. | `TestStories` in `internal/control/controller`, with `testdata/maintenance-of-a-retired-domain` | no |
| [1128](1128-routes-that-did-not-fit-in-a-frame.md) | records-K17 | fixed | A new client could not use a table of over about 26,000 ranges in one cell, and got "malformed frame". | `TestANewClientCanUseATableOfManyRanges` in `client` | no |
| [1129](1129-documented-steps-that-misled.md) | operations-commands | fixed | An independent review followed the documents to the letter, and eight steps failed or misled. | `TestADrainIsNotDoneWhileItsNodeMayRunATask` in `cmd/cellstone/internal/cli` | no |
| [1140](1140-a-forgotten-lease-is-waited-out-once.md) | promises-3 | fixed | The task of a machine that came back with an empty disk waited 35 s to run again, because each new scheduler began the wait anew. | `TestATaskOfAnEmptiedNodeRunsAgainInTimeThoughLeadersChange` in `internal/jobs/scheduler` | no |
| [1141](1141-room-is-asked-for-the-smallest-tasks-too.md) | jobs-11 | fixed | Behind 64 queued sizes that fitted nowhere, a task was never passed to a cell that had room for it. | `TestALostTaskGoesToAnotherCellWhateverLargerJobsAreWaiting` in `internal/jobs/scheduler/engine` | no |
| [1142](1142-the-tasks-of-a-cell-are-bounded.md) | jobs-4, aging-3 | fixed | Queued or finished tasks took the scheduler's memory without bound, and a new scheduler took longer than a lease to read them. | `TestAcceptedJobsFitInTheSchedulersMemory` in `internal/jobs/scheduler/engine` | no |
| [1143](1143-every-cell-gets-a-share-of-the-jobs.md) | fleetsim-8 | fixed | A cell with under 1/256 of the checkout nodes was home to no docket, so none of its machines could run a task. | `TestEveryActiveCellIsHomeToADocket` in `internal/multicell/directory` | no |
| [1144](1144-a-forgotten-loan-stays-returned.md) | aging-5 | fixed | A returned loan became active again in every cell, when a cell that had been down came back after 100 other loans. | `TestAReturnedLoanStaysReturnedWhenACellComesBackAfterManyOtherLoans` in `internal/jobs/loan` | no |
| [1145](1145-a-limit-on-a-tasks-threads.md) | jobs-8 | fixed | A task could use up the threads that it shared with its node, which then aborted. | `TestTasksLeaveTheirNodeSomeThreads` in `internal/jobs/runner` | no |
| [1146](1146-temporary-and-deleted-files-of-tasks.md) | jobs-12, suspects-12 | fixed | A task's files in `/var/tmp`, and deleted files that it had mapped, filled the disk uncounted, so the store refused writes. | `TestADeletedFileThatATaskHasMappedIsCounted` in `internal/jobs/runner` | no |
| [1147](1147-tasks-outlive-low-disks-and-two-machines.md) | suspects-3 | partly fixed | Tasks on healthy machines were killed, and ran nowhere, whenever their cell could not store or confirm their leases. | `TestStoryTasksOutliveTheirSchedulerWhileDisksAreLow` in `internal/lab/sim` | no |
| [1148](1148-a-woken-leader-shortens-a-ttl.md) | review-1148 | fixed | A leader that had been frozen with its clocks for 3 s set a ttl of 5 s as it woke, and the key expired 3 s early. | `TestStoryALeaderThatHasJustWokenDatesATTLByTheTrueTime` in `internal/lab/sim` | no |
| [1160](1160-a-new-tables-standby-was-held-to-another-stream.md) | review-1160 | fixed | A client that had read from one of a home's streams would get no remote read from a table in another, stalled stream, although no standby had been replaced. | `TestOnlyAStandbyThatFollowsAnotherIsMarkedAsAReplacement` in `internal/multicell/directory` | no |
| [1161](1161-a-short-freeze-was-counted-late.md) | review-1161 | fixed | A node that had been frozen for 170 ms did not add that to its lags when a peer showed it. | `TestAShortFreezeIsCountedAtOnce` in `internal/replication/celltime` | no |
| [1162](1162-an-unsigned-clock-hid-signed-ones.md) | review-1162 | fixed | A client kept an unsigned clock as its highest, so its writes carried nothing that a range would accept. | `TestAnUnsignedClockDoesNotDisplaceASignedOne` in `client` | no |
| [1170](1170-checkout-scales-after-a-failover.md) | review-1170 | fixed | Once a failover had brought a cell more batch tasks than its limit, it refused to scale checkout's services up. | `TestCheckoutScalesUpThoughAFailoverHasBroughtMuchBatchWork` in `internal/jobs/scheduler/engine` | no |
| [1171](1171-forgotten-leases-outgrow-the-record.md) | review-1171 | fixed | The ages of 100,000 forgotten leases did not fit in the scheduler's record, which is one value. | `TestTheAgesOfManyForgottenLeasesFitInOneValue` in `internal/jobs/scheduler/engine` | no |
| [1180](1180-a-long-pipeline-of-counters.md) | review-1180 | fixed | On a connection that had sent no `HELLO`, 62,808 INCRs of one pipeline were applied and answered over 3 s after it was sent, though the timeout was 2.5 s. | `TestWhichPipelinesMayOutlastTheirTimeout` in `internal/server/redis` | no |
| [1181](1181-a-paused-node-and-redis.md) | review-1181 | fixed | An INCR and a SET that were sent to a stopped process were applied 6 s later, though the timeout was 2.5 s. | `TestAWriteThatHasWaitedForAPausedNodeIsRefused` in `internal/server/redis` | no |
| [1182](1182-strangers-close-other-connections.md) | review-1182 | fixed | While strangers held 2,400 unfinished requests, every JSON get of a 200 KB value lost its connection. | `TestAFloodOverManyConnectionsClosesOnlyItsOwn` in `internal/server/node` | no |
| [1183](1183-hand-offs-have-no-limit-in-bytes.md) | review-1183 | fixed | While a node's event loop was busy, its queue could take 256 hand-offs of up to 8 MiB each. | `TestRequestsThatWaitForABusyLoopAreBoundedInBytes` in `internal/server/node` | no |
| [1184](1184-a-restore-is-refused-as-overloaded.md) | review-1184 | fixed | A restore of 16 tables into an idle cell with `--memory 512MiB` ended as interrupted, because a step was refused as `overloaded`. | `TestASmallNodeHasRoomForAllTheStepsOfARestore` in `internal/server/node` | no |
| [1185](1185-fresh-counters-beside-large-values.md) | review-1185 | partly fixed | With six requests of 600 KiB always in flight on one connection, an INCR was refused as late 145 ms after it was sent, though the timeout was 2 s. | `TestHoldingRepliesBackGivesABusyConnectionANewDate` in `internal/server/redis` | no |
| [1190](1190-a-batch-node-stopped-a-restored-cell.md) | review-1190 | fixed | The controller of a restored cell stopped, and told the operator to empty its folder, because a batch node still had a map from after a `node trust`. | `TestABatchNodesMapDoesNotStopACellThatWasRestoredToBeforeATrust` in `internal/control/membership` | no |
| [1191](1191-a-trusted-replica-that-left-kept-its-range-in-doubt.md) | review-1191 | fixed | The controller never again recorded a move or a split of a range, after one report from a trusted replica that the range then dropped. | `TestMovesAreRecordedAgainOnceATrustedReplicaHasLeft` in `internal/control/controller` | no |
| [1192](1192-a-new-controller-forgot-a-split-that-was-given-up.md) | review-1192 | fixed | A new controller let nodes that `node trust` had given up serve their range again, if the map had kept their split and no trusted node had reported to it. | `TestNodesAreStoppedForAChangeThatWasGivenUpThoughTheMapHasIt` in `internal/control/controller` | no |
| [1193](1193-a-trusted-replica-served-keys-that-had-split-off.md) | review-1193 | fixed | A trusted replica that had missed a split acknowledged writes to keys that belonged to a healthy range on other nodes, and that range never had them. | `TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndMovedAway` in `internal/lab/sim` | no |
| [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md) | review-1194 | fixed | After `node trust`, the map kept a split that the trusted replicas lacked, and the two never agreed again. | `TestStoryACellSettlesAfterATrustOfAReplicaThatMissedASplit` in `internal/lab/sim` | no |
| [1195](1195-routes-from-before-a-trust.md) | review-1195 | fixed | After `node trust` on old disks whose ranges had since moved, the stream from that cell stalled for about 60 s, although the cell was settled. | `TestARouteFromAfterATrustReplacesOneThatWasGivenUp` in `internal/platform/routecache` | no |
| [1200](1200-a-blob-file-waited-for-space.md) | review-1200 | fixed | A compaction whose blob file found no space waited for some, and kept all its output meanwhile, so the disk stayed full. | `TestABlobFileThatRunsOutOfSpaceIsGivenUp` in `internal/storage/store` | no |
| [1201](1201-a-move-to-a-node-without-room-never-ended.md) | review-1201 | fixed | A repair went on offering its snapshot to a node that declined it for its size, although other nodes had room, so the range stayed one replica short. | `TestARepairLeavesANodeThatHasLostItsRoomSinceTheMoveBegan` in `internal/control/controller` | no |
| [1202](1202-new-jobs-used-up-the-reserve.md) | review-1202 | fixed | A cell whose disks were full went on accepting jobs, until its nodes had no space for their logs and no range served. | `TestStoryACellWithExhaustedDisksTakesNoNewJob` in `internal/lab/sim` | no |
| [1220](1220-the-last-copy-of-a-span-that-was-given-up.md) | review-1220 | fixed | After `cell forget` had emptied a span, an older copy in another cell held its keys, but no salvage listed them, and the copy was then deleted. | `TestStoryASalvageListsEveryKeyOfASpanThatWasGivenUp` in `internal/lab/sim` | no |
| [1221](1221-old-spans-were-all-backfilled-at-once.md) | review-1221 | fixed | A cell sent six backfills at once instead of two, when it was given its first neighbor, or was drained of tables without standbys. | `TestOldSpansThatHaveNeverChangedAreBackfilledTwoAtATime` in `internal/multicell/directory` | no |
| [1222](1222-a-lag-limit-lapsed-in-two-more-ways.md) | review-1222 | fixed | Spans of a table with a lag limit were allowed to take writes with no standby, although the fleet had a cell for one. | `TestANewTableWithALagLimitWaitsForAStandbyWhoseCellIsDown` in `internal/multicell/directory` | no |
| [1223](1223-a-false-delete-after-the-clocks-went-back.md) | review-1223 | fixed | A key that a restored home had just written was listed as deleted by the salvage of its standby. | `TestStoryASalvageListsNoDeleteForAKeyWrittenAfterTheClocksWentBackToo` in `internal/lab/sim` | no |
| [1224](1224-a-forgotten-home-deleted-its-keys-on-its-return.md) | review-1224 | fixed | A cell that had been forgotten went on taking orders, and deleted them, with all the span's other keys, as soon as it was reconnected. | `TestStoryAHomeThatReturnsAfterItsSpanWasGivenUpKeepsItsKeysForASalvage` in `internal/lab/sim` | no |
| [1230](1230-a-slow-warm-up-built-no-filter.md) | review-1230 | fixed | A restarted node that could not count all its keys in three minutes ended its warm-up with no Bloom filter at all, and then took its leaderships back. | `TestWarmingUpThatRunsOutOfTimeHasBuiltTheBusiestReplicasFilter` in `internal/storage/store` | no |
| [1231](1231-wide-transactions-took-the-disk.md) | review-1231 | fixed | While one table overloaded a node's disk with transactions of 100 rows, another that asked for a fifth of the disk had 95% of its requests refused. | `TestATableOfWideTransactionsDoesNotTakeTheDiskFromOthers` in `internal/server/node` | no |
| [1240](1240-a-deposed-scheduler-and-an-earlier-seal.md) | review-1240 | fixed | In a test, a scheduler that had lost its job shard still confirmed a request that changed nothing in its own stale state. | `TestADeposedSchedulerConfirmsNothingWithAnEarlierSeal` in `internal/jobs/scheduler` | no |
| [1241](1241-a-paced-write-ignored-its-deadline.md) | review-1241 | fixed | In a test, a write with a deadline of 1 s waited a minute for a peer that acknowledged nothing. | `TestADeadlineEndsTheWaitForAPeerThatAcknowledgesNothing` in `internal/platform/pacing` | no |
| [1242](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md) | review-1242 | fixed | In the simulation, with the stream of jobs 5 s behind, the tasks of failed machines had not run again after 30 s, although a third cell had room. | `TestStoryLostTasksRunInAnotherCellWhileTheStandbyIsFarBehind` in `internal/lab/sim`, `TestALostTaskRunsInAnotherCellWithin30SecondsWhateverTheLag` in `internal/jobs/scheduler`, and `TestStoryLostTasksRunInACellThatIsSlowToAnswerWhileTheStandbyIsOutOfReach` in `internal/lab/sim` | no |
| [1243](1243-status-across-a-saturated-link.md) | review-1243 | fixed | In a test with a round trip of 2 s to the directory and to a standby, status gave that stream's state and lag as unknown. | `TestStatusHearsTheDirectoryAcrossASaturatedLink` in `internal/server/adminserver`, and `TestStoryTheDirectoryGivesTheLagOfAStandbyBehindAFullQueue` in `internal/lab/sim` | no |
| [1251](1251-a-drain-in-doubt-was-repeated-for-a-day.md) | review-1251 | fixed | After one attempt had an unknown outcome, `cell drain --detach` on a cell that was cut off printed nothing, and repeated its refused request for up to 24 hours. | `TestADrainThatIsInDoubtAndThenRefusedEndsLongBeforeItsTimeout` in `cmd/cellstone/internal/cli` | no |
| [1252](1252-a-salvage-just-after-a-restore-is-empty.md) | review-1252 | fixed | One second after a home was restored from old disks, a salvage of its standby gave no error and no `uncertain` notice, and did not list a lost write that had waited for that standby. | `TestASalvageIsCompleteOnlyIfTheCellsStandbysMatchTheirHomes` in `internal/server/adminserver` | no |
| [1260](1260-a-probe-that-was-always-about-to-expire.md) | review-1260 | fixed | After a failure that outlasted the callers' timeout and left the same leader in place, a client under a steady load sent a healthy range nothing that could succeed, for as long as the load lasted. | `TestASteadyLoadResumesAfterAnOutageThatOutlastsItsTimeout` in `client` | no |
| [1261](1261-a-busy-client-never-found-a-restored-cell.md) | review-1261 | fixed | After a cell had gone back to old disks, Go clients went on reporting `unreachable` for some of its ranges, although the cell was settled. | `TestABusyClientFindsARestoredCell`, `TestABusyClientFindsARestoredRangeThatHasALaterTerm` and `TestARestoredCellIsFoundThoughItRepeatsAGenerationOrATerm` in `client` | no |
| [1262](1262-a-stall-of-a-range-that-did-not-exist.md) | review-1262 | fixed | A drill reported that two ranges took no write for 121 s, during which those ranges did not exist and their keys belonged to others. | `TestARangeDoesNotStallWhileItDoesNotExist` in `internal/lab/workload/checkout` | no |
| [1270](1270-a-leftover-replica-hid-a-working-route.md) | review-1270 | fixed | A cache of routes replaced a range's working route with that of a trusted replica which the range had dropped, and then ignored the range's real members. | `TestATrustedReplicaWithNoLeaderDoesNotHideAWorkingRoute` in `internal/platform/routecache` | no |
| [1271](1271-both-sides-of-a-split-were-trusted.md) | review-1271 | fixed | A trusted replica that had missed a split went on acknowledging writes to keys of the part that split off, although that part had been trusted too and served them. | `TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndWereTrustedToo` in `internal/lab/sim` | no |
| [1280](1280-a-frozen-home-deleted-its-keys.md) | review-1280 | fixed | A home was cut off while it was frozen for a move, its span was given up, and it deleted the last copy of the span's keys when it was reconnected. | `TestStoryAFrozenHomeThatReturnsAfterItsSpanWasGivenUpKeepsItsKeys` in `internal/lab/sim` | no |
| [1300](1300-a-lease-ran-out-as-a-link-became-narrow.md) | review-1300 | fixed | In the simulation, a home refused a write for lack of a lease, about 8 s after its link to its standby had become narrow. | `TestStoryAHomeKeepsItsLeaseWhileABusyLinkBecomesNarrow` in `internal/lab/sim` | yes, `TestStoryAHomeServesBehindASaturatedLinkAndCanBeFailedOver` |
| [1310](1310-a-scan-over-deleted-keys-has-no-bound.md) | review-1310 | fixed | One scan over three million deleted keys of a tag took 535 ms, and a scan runs on its node's event loop. | `TestAScanOverDeletedKeysReturnsToItsCallerAfterBoundedWork` in `internal/storage/store` | no |
| [1311](1311-an-idle-cell-uses-up-its-reserve.md) | review-1311 | fixed | An idle cell with full disks wrote 110 bytes of log a second, which would use up the default reserve in about a week, and stop its reads. | `TestStoryAnIdleCellWithExhaustedDisksStopsWritingItsLogs` in `internal/lab/sim` | no |
| [1312](1312-a-cell-of-a-very-large-fleet-gets-no-jobs.md) | review-1312 | fixed | In a settled fleet of 150 cells, one cell was home to no docket, so it could run no task. | `TestBalancingGivesEveryCellADocket` in `internal/multicell/directory` | no |
| [1313](1313-one-wide-transaction-stalled-its-table.md) | review-1313 | fixed | Beside three greedy tables, a table that asked for less than its share of the disk had a third of its requests refused, because one each second was wide. | `TestAnOccasionalWideTransactionDoesNotCostAModestTableItsOtherRequests` in `internal/server/node` | no |
| [1320](1320-one-side-of-a-restored-range-was-never-found.md) | review-1320 | fixed | A restored range split, the leader that the client knew still led one side, and under a steady load every call to the other side timed out for as long as the load lasted. | `TestABusyClientFindsBothSidesOfARestoredRangeThatHasSplit` in `client` | no |
| [1400](1400-the-map-missed-a-split-too.md) | review-1400 | fixed | If the metadata range and a data range were both trusted as they were before a split, the part that split off kept running on other nodes, and both ranges served its keys. | `TestAPartThatSplitOffKeepsItsKeysThoughTheMapMissedTheSplitToo` in `internal/control/controller` | no |
| [1401](1401-a-range-restored-to-before-a-split.md) | review-1401 | fixed | When all the disks of a range were restored to before a split, and the metadata range was not, it acknowledged writes to keys that a healthy range served elsewhere. | `TestStoryARangeThatIsRestoredToBeforeASplitDoesNotServeThePartThatMovedAway` in `internal/lab/sim` | no |
| [1402](1402-a-trusted-replica-missed-moves.md) | review-1402 | fixed | A node that a range had left in writes that `node trust` gave up refused that range for ever. If both peers of the trusted replica had left, the range never served again. | `TestStoryACellSettlesAfterATrustOfAReplicaThatMissedTheMovesOfBothItsPeers` in `internal/lab/sim` | no |
| [1403](1403-two-trusted-copies-outvoted-their-source.md) | review-1403 | fixed | A `node trust` on two nodes that had just copied a surviving replica let them elect a leader without the end of the survivor's log, and an acknowledged write was lost. | `TestStories/trust` in `internal/replication/rejoin` | yes |
| [1405](1405-a-move-held-up-the-drain-that-status-advised.md) | review-1405 | fixed | A part that had split off began a move to the node of a trusted replica that missed the split. That move never ended, so the drain that the trusted replica needed never ran. | `TestAMoveOfAPartIsCalledOffIfItsTargetHasATrustedReplicaFromBeforeTheSplit` in `internal/control/controller` | yes |
| [1406](1406-a-tombstone-kept-a-range-from-moving-back.md) | review-1406 | fixed | After a trust, a move to a node that had left the range in the writes that were given up never ended, so that range could make no other move or repair. | `TestStoryAPartThatWasBroughtBackCanMoveToANodeThatHadLeftIt` in `internal/lab/sim` | yes |
| [1407](1407-the-map-missed-the-same-moves.md) | review-1407 | fixed | If the metadata range went back to before the moves that a trusted replica had missed, the former members refused that replica for ever, and status went on advising a trust of them. | `TestStoryACellSettlesIfItsMapMissedTheSameMovesAsATrustedReplica` in `internal/lab/sim` | yes |
| [1408](1408-a-backlog-held-up-a-repeated-split.md) | review-1408 | fixed | A trusted range that had missed a split, and had over 32 MiB waiting for its standby, would never have served again. | `TestALargeBacklogDoesNotHoldUpARepeatedSplit` in `internal/replication/replica` | no |
| [1409](1409-range-ids-were-given-out-twice.md) | review-1409 | fixed | A trusted map gave out IDs under which a missing node still had replicas, or any node had tombstones. | `TestATrustedMetadataRangeGivesOutNoIDThatAMissingNodeMayHave` in `internal/control/controller` | no |
| [1410](1410-status-advised-a-trust-with-no-copy-left.md) | review-1410 | fixed | With all of a range's disks emptied, status advised `node trust` for ever. The command exited 0, and the range never got a leader. | `TestTrustFailsForARangeOfWhichNoCopyIsLeft` in `cmd/cellstone` | yes |
| [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md) | review-1411 | fixed | When the metadata range went back to before some moves of a range, and that range lost most of its disks too, it sometimes never got a leader, and status gave no true remedy. | `TestStoryACellSettlesIfAFormerMemberReturnsWithASplitThatItsMapMissed` in `internal/lab/sim` | yes |
| [1412](1412-moves-were-given-up-while-their-nodes-were-down.md) | review-1412 | fixed | If the map had missed a range's moves, a trust took the range back to an old replica without waiting for nodes that were down or cut off, and that had all its writes. | `TestTheMapDoesNotGoBackToATrustedReplicaWhileANodeThatMayHaveItsMovesIsDown` in `internal/control/controller` | no |
| [1413](1413-status-denied-a-copy-on-a-node-that-was-down.md) | review-1413 | fixed | Status said `no_copy`, and advised a failover or a restore, although starting a stopped node might have brought the range back. | `TestStatusDoesNotSayThatNoCopyIsLeftWhileANodeIsDown` in `internal/control/controller` | no |
| [1414](1414-a-late-snapshot-could-erase-writes-after-a-trust.md) | review-1414 | fixed | A replica would accept a snapshot from before a trust, though its log had entries from after the trust, if the snapshot had a higher index and no later generation. | `TestALateSnapshotFromBeforeATrustErasesNoWritesWhateverItsGeneration` in `internal/replication/replica` | no |
| [1415](1415-a-trust-passed-over-a-voter-that-joined-later.md) | review-1415 | fixed | In the simulation, a trusted replica that had missed moves took its range back, although a running voter had the later writes and had said so. Status then told the operator to empty that voter's folder. | `TestStoryATrustKeepsTheWritesOfAVoterThatJoinedLater` in `internal/lab/sim` | yes |
| [1416](1416-no-trust-brought-back-every-part-of-a-range-of-five.md) | review-1416 | fixed | In the simulation, after missed splits and the loss of most disks of a range of five, the map gave the same keys to two ranges, and twenty rounds of trusts did not settle the cell. | `TestAFollowerThatCatchesUpWithATrustedRangeGivesItNoKeysOfAPartThatSplitOff` in `internal/control/controller` | yes |
| [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md) | review-1417 | fixed | A replica that had missed a split held the last copy of the part that split off. It installed a snapshot of the other part, which erased that copy and its acknowledged writes. | `TestStoryASnapshotSparesTheLastCopyOfAPartThatSplitOff` in `internal/lab/sim` | yes |
| [1418](1418-a-former-voter-with-the-latest-copy-is-told-to-erase-it.md) | review-1418 | fixed | After most disks of a range were lost, two nodes with old copies were trusted. The controller chose the earlier copy, stopped the node with the later one, and told the operator to empty its folder. | `TestATrustedFormerVoterIsNotToldToEraseTheLatestCopy` in `internal/control/controller` | yes |
| [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md) | review-1419 | fixed | A range left a stopped node and then lost all its other current disks. That node started, learned that it had left, and discarded the only copy of an acknowledged write before anybody could trust it. | `TestStoryAFormerVoterKeepsTheLastCopyOfAWrite` in `internal/lab/sim` | no |
| [1420](1420-a-salvage-leaves-out-a-delete-after-a-new-standby.md) | review-1420 | fixed | In the simulation, a restored home had lost a delete, and the salvage of its standby did not list it. | `TestStoryASalvageListsALostDeleteOfAKeyFromALeaderThatOnlyAnEarlierStandbySaw` in `internal/lab/sim` | no |
| [1445](1445-a-task-never-left-behind-a-lag-of-over-30-s.md) | review-1445 | fixed | With the stream of jobs 40 s behind, a lost task had not run again after 160 s, although another cell had room. | `TestALostTaskLeavesInTheEndThoughTheLagOutlastsTheFirstWait` in `internal/jobs/scheduler` | no |
| [1446](1446-the-horizon-held-back-a-stream-with-long-round-trips.md) | review-1446 | fixed | In the simulation, with a round trip of 2 s and writes of 6 KB/s, a standby fell 41 s behind in 80 s. Without the horizon it stayed 3 or 4 s behind. | `TestStoryALightStreamKeepsUpThoughARoundTripTakesSeconds` in `internal/lab/sim` | no |
| [1450](1450-a-heavy-stream-starved-without-its-horizon.md) | review-1450 | fixed | In the simulation, on a link of 2 Mbit/s with a round trip of 1.4 s, a stream with a backlog advanced by 6 s in 90 s. Before the fix of review-1446 it advanced by 15 s. | `TestStoryAHeavyStreamGetsItsShareThoughARoundTripTakesSeconds` in `internal/lab/sim` | no |
| [1452](1452-a-late-answer-never-asked-for-the-map.md) | review-1452 | fixed | In the simulation, with a round trip of 2.4 s to every cell, a directory that was restored from a backup still knew nothing of a later failover after 30 s. | `TestStoryARestoredDirectoryLearnsOfAFailoverThoughItsAnswersAreLate` in `internal/lab/sim` | no |
| [1460](1460-a-large-replica-looked-too-small-to-warm-up.md) | review-1460 | fixed | A restarted node said that it had warmed up, though one large replica had no Bloom filter, and the others had taken its share of the memory. | `TestAReplicaWithManyKeysWarmsUpThoughItLooksSmall` in `internal/storage/store` | no |
| [1461](1461-a-cell-that-had-spent-its-ration-could-not-be-drained.md) | review-1461 | fixed | After one range on nearly exhausted reserves had spent its ration of entries, a drain of its cell never moved the span. | `TestStoryACellThatHasSpentItsRationCanBeDrained` in `internal/lab/sim` | no |
| [1462](1462-a-standby-that-had-spent-its-ration-did-not-serve.md) | review-1462 | fixed | A failover to a standby with one range on nearly exhausted reserves reported success, and the span then served not even reads. | `TestStoryAStandbyThatHasSpentItsRationIsPromoted` in `internal/lab/sim` | no |
| [1463](1463-a-dump-listed-rows-twice-after-a-gap.md) | review-1463 | fixed | An ordered read could yield a gap out of order, and the next page of a seeding, a backfill or a salvage then repeated up to 512 rows. | `TestADumpListsNoRowTwiceAfterAGap` in `internal/storage/store` | no |
| [1485](1485-strangers-use-the-ledger-against-tokens.md) | review-1485 | fixed | When tokens held most of the listeners' ledger, idle connections with no token made the node close connections that had one. | `TestStrangersEvictNoTokenThatNearlyFillsTheLedger` in `internal/server/node` | no |
| [1486](1486-large-writes-fill-the-ledger.md) | review-1486 | fixed | When 150 Go clients each wrote one value of 1 MiB at a time to nodes with 256 MiB, the ledger closed 12 and 33 of their connections in two runs of 5 s. | `TestWritersThatWaitForABusyNodeDoNotFillTheLedger` in `internal/server/node` | no |
| [1490](1490-questions-about-routes-close-connections.md) | review-1490 | fixed | With 748 clients on nodes that take 768, a pause of two nodes for 1.5 s made the third close connections, and 35 JSON writes lost their answers. | `TestQuestionsFromClientsInNearlyEverySeatCloseNoConnection` in `internal/server/node` | no |
| [1491](1491-floods-with-writes-pass-the-least-memory.md) | review-1491 | fixed | Under floods of reads and of 1 MiB writes on every listener at once, a node with `--memory 256MiB` peaked at up to 322 MiB. | `TestTheSmallestNodeKeepsWithinItsMemoryUnderFloodsOfReadsAndWrites` in `internal/server/node` | no |
| [1500](1500-an-heirs-streams-starve-its-standby.md) | review-1500 | partly fixed | While a lost cell's shoppers flooded two heirs with slow disks, one of them kept only 25% to 84% of its own traffic, and the new standbys were not seeded within minutes. | `TestNeighborsKeepTheirTrafficOnStoresLargerThanMemory` in `internal/lab/drill`, marked as expected to fail; it runs with `CELLSTONE_SOAK`, as does `TestNeighborsKeepTheirTrafficBesideEachOthersStreams`, which shows what is fixed | no |
| [1501](1501-the-stampede-drill-checks-its-premise.md) | load-stampede | partly fixed | The drill passed while a neighbor kept 78% of its traffic, and it never checked that the neighbors' own peak fitted. The drill is fixed; what is left in the product is review-1500. | `TestANeighborKeepsItsTrafficUnderALostCellsFlood` in `internal/lab/drill` | no |
| [1520](1520-writes-through-one-gateway-lost-their-order.md) | review-1520 | fixed | A write that was sent through a node after another token's write had been acknowledged there could get the lower version, so a standby could show it without the earlier one. | `TestWritesOfClientsThatShareWatermarksKeepTheirOrder` in `client` | no |
| [1521](1521-a-passed-task-forgot-its-permits.md) | review-1521 | fixed | In a test, a scheduler that opened a job shard a second time granted a task at once, although the task's permits from another cell had up to 4.4 s left. | `TestAPassedTaskWaitsForItsPermitsThoughItsDocketIsOpenedAgain` in `internal/jobs/scheduler/engine` | no |
| [1522](1522-a-change-of-ports-hid-a-service.md) | review-1522 | fixed | As soon as an update renamed a service's first port, or put another before it, `job lookup` listed none of the tasks that the update had yet to reach. | `TestALookupFindsTheOldTasksWhileAnUpdateChangesThePorts` in `internal/jobs/scheduler/engine` | no |
| [1523](1523-job-logs-left-out-a-silent-cell.md) | review-1523 | fixed | While a cell that had run some of a job's tasks was down, `job logs` printed the rest of the output, with no warning and with `silent` empty. | `TestJobLogsNamesACellWhoseOutputIsMissing` in `cmd/cellstone/internal/cli` | no |
| [1524](1524-a-node-of-a-silent-cell-was-called-unknown.md) | review-1524 | fixed | `node remove`, `node drain`, `node trust` and `maintenance` exited 1 and said that a node or a domain did not exist, when its cell was only out of reach. | `TestANodeIsNotCalledUnknownWhileItsCellMayBeSilent` in `cmd/cellstone/internal/cli` | no |
| [1525](1525-an-update-started-the-old-version-again.md) | review-1525 | fixed | In a test, a service was scaled to zero and a corrected file with `count: 3` was run, and two of the three tasks started with the version that had been shut down. | `TestAnUpdateOfAServiceWithNoTasksStartsOnlyTheNewVersion` in `internal/jobs/scheduler/engine` | no |
| [1530](1530-a-node-that-had-joined-a-silent-cell-was-called-unknown.md) | review-1530 | fixed | In a test, `node remove` exited 1 with `unknown_node` for a node of a silent cell, because the asked node's list of that cell was from before the node joined. | `TestANodeIsNotCalledUnknownOnAnOldListOfASilentCell` in `cmd/cellstone/internal/cli` | no |
| [1571](1571-leaders-moved-while-every-disk-was-slow.md) | review-1571 | fixed | While every sync took over a second, leaders handed over at the start and the end of each burst of writes, and their ranges served nothing for seconds. | `TestStoryLeadersStayThroughPausesWhileEveryDiskIsSlow` in `internal/lab/sim` | no |
| [1580](1580-a-hung-leader-stayed-for-over-two-seconds.md) | review-1580 | fixed | If both followers had lately had a sync of nearly a second, a leader whose disk hung stalled its range for 2.7 s. P17 allows 2 s. | `TestStoryALeaderWhoseDiskHangsYieldsInTimeAfterItsFollowersHadASlowSync` in `internal/lab/sim` | no |
| [1590](1590-a-false-delete-before-a-standby-was-checked.md) | review-1590 | fixed | In the simulation, a salvage with `--allow-uncertain` listed among its `writes` the delete of a key that a restored home had just written. | `TestStoryASalvageListsNoFalseDeleteBeforeTheOldStandbyIsChecked` in `internal/lab/sim` | no |
| [1601](1601-a-replaced-standby-listed-writes-that-were-kept.md) | review-1601 | fixed | A silent standby was replaced, and its home was failed over just afterwards. A salvage of that standby then listed writes that the new home had, in a list marked `uncertain`. | `TestStoryAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver` in `internal/lab/sim` | yes |
| [1700](1700-copies-of-a-trusted-former-voter-outvoted-it.md) | review-1700 | fixed | In the simulation, a trusted former voter of a range of five refilled three empty nodes. They elected one of themselves, and an acknowledged write that only the former voter's log had was lost. | `TestStoryCopiesOfATrustedFormerVoterDoNotOutvoteIt` in `internal/lab/sim` | yes |
| [1701](1701-status-advised-a-drain-that-could-not-end.md) | review-1701 | fixed | After two missed splits and the loss of most disks of a range of five, two trusted ranges never got a leader, because status kept naming nodes whose drains could not end. | `TestStoryStatusAdvisesADrainThatCanEnd` in `internal/lab/sim` | yes |
| [1702](1702-no-trust-reached-a-leader-that-missed-a-split.md) | review-1702 | fixed | After a power cut in the middle of a trust, a range that had missed a split elected a leader and never served. Further trusts changed nothing. | `TestStoryATrustReachesALeaderThatMissedASplit` in `internal/lab/sim` | yes |
| [1720](1720-two-trusted-copies-outvote-their-source.md) | review-1720 | fixed | A range lost all its disks but one, which had missed some moves. After every node had been trusted a few times, the range went on without an acknowledged write that the survivor had. | `TestStoryTwoTrustedCopiesOfASurvivorKeepTheWriteThatIsOnlyInItsLog` in `internal/lab/sim` | yes |
| [1721](1721-a-middle-part-gets-no-leader-after-two-missed-splits.md) | review-1721 | fixed | A node missed two splits, and the middle part lost its other disks. That part never got a leader, and status went on advising a trust that did not help. | `TestStoryAPartGoesOnFromAReplicaThatLearnedOfItLateAndMissedItsSplit` in `internal/lab/sim` | yes |
| [1740](1740-a-restore-that-was-undone-freed-an-old-standby.md) | review-1740 | fixed | In the simulation, a home was restored, its silent standby was replaced, the restore was undone, and the home was failed over. A write that had waited for the old standby was then at no home and in no salvage. | `TestStoryAReplacedStandbyIsKeptThoughARestoreOfItsHomeIsUndone` in `internal/lab/sim` | no |
| [1741](1741-a-late-report-freed-a-standby.md) | review-1741 | fixed | In the simulation, a standby's report arrived 25 s late, after its home had been restored. The directory dropped that standby without keeping it, and a write that had waited for it was lost. | `TestStoryAStandbyIsKeptThoughALateReportSaysThatItFollowsItsRestoredHome` in `internal/lab/sim` | yes |
| [1742](1742-a-table-got-old-range-ids-before-a-trust-was-recorded.md) | review-1742 | fixed | A table, or a span's copy, that was laid out between a trust of the metadata range and the record of that trust got the range IDs of a table that the trust had lost. | `TestATableThatIsCreatedBeforeATrustIsRecordedGetsNoOldID` in `internal/control/controller` | no |
| [1760](1760-closed-http2-connections-keep-their-memory.md) | review-1760 | fixed | A caller with no token could make a node hold 22 to 36 KiB for each HTTP/2 connection that it had opened and closed, for up to two minutes and with no limit on the sum. | `TestAnHTTP2ConnectionThatIsClosedDuringARequestLeavesNothingBehind` and `TestHTTP2RequestsThatAreResetAtOnceLeaveNothingBehind` in `internal/server/node` | no |
| [1780](1780-a-range-of-jobs-without-a-majority-stops-its-tasks.md) | review-1780 | partly fixed | In a simulated cell of ten storage nodes, three died that held most of a job's range of `(jobs)`. The metadata range kept its majority, yet the job's tasks were killed on healthy machines, and ran nowhere. | `TestStoryTasksOutliveAnyFailureThatLeavesTheMetadataRangeAMajority` in `internal/lab/sim`, and `TestRangesOfJobsJoinAMetadataVoterWhoseDiskIsLow` in `internal/control/controller`, which is marked as expected to fail | no |
| [1821](1821-a-healthy-node-was-stopped-for-a-learner.md) | review-1821 | fixed | A node had just become a learner of a range when that range lost all its current disks. After `node trust` on other nodes, the healthy node exited, and said to empty its whole data folder. | `TestANodeIsNotStoppedForALearnerThatATrustGaveUp` and `TestLearnersThatWereGivenUpAreKeptUntilAVoterHasGoneOn` in `internal/control/controller`, and `TestStoryALearnerThatATrustGaveUpIsDiscardedAndItsNodeRunsOn` | no |
| [1860](1860-a-lossy-link-stalls-the-majority-that-is-left.md) | review-1860 | fixed | One of three nodes lost 10% of its packets, and another was killed. Ranges then took no write for up to 2.7 s, and P17 allows 300 ms. No write was lost. | `TestALossyLinkHoldsUpNoFrameForLong` in `internal/replication/transport` | no |
| [1861](1861-a-trusted-learner-was-never-erased.md) | review-1861 | fixed | A node had a learner that its range had left, and was trusted before it heard so. It kept that copy for good. | `TestStoryATrustedLearnerThatItsRangeHasLeftIsErased` | no |
| [1892](1892-a-restart-lost-what-a-replaced-standby-was-sent.md) | review-1892 | fixed | A silent standby was replaced, and its home elected a new leader just afterwards. The directory then said that the home had lost writes, which it had not, and a salvage listed them in a list marked `uncertain`. | `TestStoryAReplacedStandbyIsFreedThoughItsHomeRestartsBeforeItReports` in `internal/lab/sim` | yes |
| [1893](1893-an-overloaded-cell-completes-too-little.md) | review-1893 | partly fixed | A cell that was offered five times its capacity completed as little as 54% of that capacity, where the target is 85%. | `TestAFloodedNodeCompletesWhatItCouldBeforeAlthoughEveryRoundIsLate` in `internal/replication/admission` shows what is fixed; `TestACellOfferedFiveTimesItsCapacityCompletesMostOfThatCapacity` in `internal/lab/drill` is still marked as expected to fail, and runs with `CELLSTONE_SOAK` | no |
| [1900](1900-a-late-report-freed-the-standby-of-a-silent-home.md) | review-1900 | fixed | In the simulation, a standby's late report arrived while the directory had no word from its restored home. The standby was dropped without being kept, and a write that had waited for it was lost. | `TestStoryAStandbyIsKeptThoughALateReportComesWhileItsHomeIsSilent` in `internal/lab/sim` | no |
| [1901](1901-a-standby-missed-a-restore-that-was-undone.md) | review-1901 | fixed | In the simulation, a home was restored with its clocks set back, and the restore was later undone. Its standby noticed nothing, and a write that had waited for it was in no salvage and was lost. | `TestStoryASilentStandbyIsKeptThoughARestoreIsUndoneAndTheClocksWentBack` in `internal/lab/sim` | no |
| [1902](1902-a-silent-standby-was-never-replaced-after-a-trust.md) | review-1902 | fixed | In the simulation, a home was trusted while its clocks were an hour ahead, and they were then put right. When its standby failed, that was not replaced in two minutes, though its successor was complete. | `TestStoryASilentStandbyIsReplacedThoughItsHomeWasTrustedWithItsClocksAhead` in `internal/lab/sim` | no |
| [1920](1920-a-call-on-an-idle-connection-failed.md) | review-1920 | fixed | A call that reached an idle HTTP/2 connection over 5 s after its `GOAWAY` failed with an unknown outcome, though the node never saw it. Clients used to send such a call again by themselves. | `TestAnIdleHTTP2CallerIsToldWhichOfItsCallsWasTheLastToBeServed` and `TestTheLastStreamIsKnownHoweverTheFramesAreCut` in `internal/server/node` | no |
| [1921](1921-a-json-call-was-applied-and-not-answered.md) | review-1921 | fixed | The node could close an idle HTTP/1 connection just after reading a request from it, and then apply that request. Clients such as curl send a request again when a reused connection closes without a reply. | `TestAnHTTP1RequestThatIsReadAsItsConnectionIsDismissedIsAnswered` in `internal/server/node` | no |
| [1940](1940-a-lost-task-kept-returning-to-a-node-that-could-not-start-it.md) | review-1940 | fixed | In the scheduler's test world, a lost task got a remote lease on a node that starts nothing. It had not run after three minutes, although the node next to that one was idle. | `TestALostTaskLeavesAHostsNodeThatStartsNothing` in `internal/jobs/scheduler`, and `TestARemoteLeaseThatNeverReachesItsNodeRunsOutThoughItsTaskHasFiles` in `internal/jobs/scheduler/engine` | no |
| [1960](1960-a-former-voter-erased-the-last-copy-of-the-metadata-range.md) | review-1960 | fixed | The metadata range left a stopped node and then lost all its current disks. That node started, heard from another former member that it had left, and erased the only copy of the cell's map before anybody could trust it. | `TestStoryAFormerVoterKeepsTheLastCopyOfTheMetadataRange` in `internal/lab/sim` | no |
| [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md) | review-1961 | fixed | A node was cut off in the last step of a move, when it had gone from voter to learner. The range then lost all three of its disks. The node heard that it had left, and erased the only copy. | `TestStoryAFormerLearnerKeepsTheLastCopyOfARange` in `internal/lab/sim` | no |
| [1980](1980-a-range-went-back-before-a-move-without-an-epoch.md) | review-1980 | fixed | After a trust, a range elected a leader among the voters that it had before a move, and started no trust epoch. It served, but was never repaired, and status gave no remedy. | `TestStoryALeaderThatMissedAMoveServesOnlyInANewEpoch` in `internal/lab/sim` | yes |
| [2040](2040-status-was-silent-about-a-range-restored-to-before-a-move.md) | review-2040 | fixed | All the disks of a range went back to before a move that had only added a learner, or had been called off, and the map did not. The range refused every request for good, and status showed no problem, or only a move. | `TestStoryStatusNamesTheLeaderOfARangeThatIsRestoredToBeforeAMove` in `internal/lab/sim`, and `TestStatusAdvisesNoTrustOfALeaderThatMayHaveTheMoveInItsLog` in `internal/control/controller` | no |
| [2060](2060-a-drain-waits-across-a-long-link.md) | review-2060 | fixed | With a round trip of 0.8 s between a home and its next standby, and little load, the drain of the old standby's cell ended only by chance. | `TestStoryAStandbyIsReplacedAcrossALongLink` in `internal/lab/sim` | no |
| [2061](2061-a-busy-stream-lags-on-a-long-link.md) | review-2061 | fixed | With a round trip of 0.8 s and a few hundred KB/s of writes, a stream stayed 3 to 10 s behind on a wide link. The drain of the old standby's cell did not end, and the drill failed with `no_progress`. | `TestStoryABusyStandbyIsReplacedAcrossALongLink` in `internal/lab/sim` | no |
| [2080](2080-a-restored-directory-brought-back-a-former-standby.md) | review-2080 | fixed | A directory was restored to before it had dropped a standby of jobs, and began a failover of the home, which was then called off. The stream reported that the home had lost data. The span moved to the stale standby, and accepted jobs were lost. | `TestStoryARestoredDirectoryLosesNoJobToAStandbyThatWasReplaced` in `internal/lab/sim` | yes |
| [2100](2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md) | review-2100 | fixed | A restored directory named a standby that the home had dropped, and revised the span three times before the home heard of it. The span of jobs moved to the stale standby, and an accepted job was lost. | `TestStoryAHomeThatMissesRevisionsLosesNoJobToAFormerStandby`, `TestStoryARestartedHomeThatMissesRevisionsLosesNoJobToAFormerStandby`, `TestStoryAHomeThatHasDroppedManyFollowersLosesNoJobToAFormerStandby` and `TestStoryAHomeThatHasReplacedManyStandbysLosesNoJobToAFormerOne` in `internal/lab/sim`, and `TestAFormerFollowerThatReturnsIsStaleAndNotAhead` in `internal/storage/eval` | no |
| [2101](2101-a-restored-home-took-its-standby-for-a-former-one.md) | review-2101 | fixed | A restored directory overruled a span's history, and the home was later restored to disks from that history. Nobody noticed that the home had gone back. Its standby was backfilled again, and an accepted job was lost. | `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistory`, `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryAndARestart`, `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryOfManyBackfills` and `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryOfManyStandbys` in `internal/lab/sim`, and `TestAFollowerFromAfterTheHomesRoleIsNeverTakenForAFormerOne` in `internal/storage/eval` | no |
| [2200](2200-a-restored-directory-brought-back-other-former-followers.md) | review-2200 | fixed | A span of jobs replaced its standby and then moved, and a restored directory made its old home the home again. The span then moved to the stale standby, and an accepted job was lost. An incoming copy that returned in the same way was reported as having writes that its home had lost. | `TestStoryAHomeOfAnEarlierEpochLosesNoJobToAFormerStandby` and `TestStoryAnIncomingCopyThatWasGivenUpReturnsWithARestoredDirectory` in `internal/lab/sim` | no |
| [2220](2220-a-false-delete-after-a-restore-was-undone.md) | review-2220 | fixed | In the simulation, a home was restored, its standby followed it, and the restore was undone. The salvage listed a key as deleted that only the returning disks had ever had. | `TestStoryASalvageListsNoDeleteOfAKeyThatTheStandbySkippedDuringARestore` in `internal/lab/sim` | no |
| [2221](2221-a-final-figure-from-another-history.md) | review-2221 | fixed | In the simulation, a home was restored with its clocks set back, its silent standby was replaced, the home was failed over, and the restore was undone. A write that the old standby had was then at no home and in no salvage. | `TestStoryAReplacedStandbyIsKeptThoughTheReturningDisksHadAnsweredItsSuccessor` in `internal/lab/sim` | no |
| [2260](2260-the-stampede-took-a-dropped-write-for-a-lost-one.md) | review-2260 | fixed | `TestAStampedePasses` failed with `crowd_stock_not_conserved`, for a write that a failover was allowed to drop. The fault was the drill's. | `TestOnlyAFailoverOfItsSpanExcusesANeighborsMissingWrite` in `internal/lab/drill` | no |
| [2320](2320-no-task-goes-to-a-cell-that-takes-over-3-s-to-answer.md) | review-2320 | open | In the scheduler's test world, a lost task did not run again although a cell had room for it, because a round trip to that cell took 4 s. That is fixed up to a round trip of 5 s, and remains beyond it. | `TestALostTaskRunsInAnyCellThatAMessageReachesInTime` in `internal/jobs/scheduler` shows what remains. `TestALostTaskRunsInACellThatTakesUpToFiveSecondsToAnswerWhateverItsStandbyDoes` there, and `TestStoryLostTasksRunInACellThatTakesFourSecondsToAnswer` in `internal/lab/sim`, cover the fix. | no |
| [2360](2360-a-refilled-replica-caught-up-only-in-memory.md) | review-2360 | fixed | A replica on a new, hung disk reported that it had rejoined. It then crashed, a second disk of the range was lost, and the range waited for `node trust`, though its third replica had every write. | `TestStoryARefilledReplicaThatHasCaughtUpStaysSoAfterAPowerCut` in `internal/lab/sim` | yes, by `TestJobSeeds` with seed 559988768754 at `73966f1` |
| [2361](2361-a-learner-was-dropped-while-its-snapshot-was-installed.md) | review-2361 | fixed | A move was called off while the learner's node installed its snapshot. In a quiet cell, the node then kept that replica and its data for good. | `TestStoryAMoveIsCalledOffWhileItsSnapshotIsInstalled` in `internal/lab/sim` | yes, by `TestSeeds` with seed 559988773545 at `73966f1` |
| [2362](2362-an-old-home-that-never-pulled-was-freed.md) | review-2362 | fixed | A span moved, and its new home at once went back to older disks. The old home, now the standby, was replaced before any of its pulls was answered, and was freed. Orders and jobs from before the move were lost, and no salvage listed them. | `TestStoryAnOldHomeThatNeverPulledKeepsWhatTheNewHomeHasLost` and `TestStoryAJobOutlivesARestoreOfANewHomeThatTheOldOneNeverPulledFrom` in `internal/lab/sim` | yes, by `TestGoingBackSeeds` with seed 2241039 at `73966f1` |
| [2363](2363-a-watermark-passed-a-write-after-a-receiver-restarted.md) | review-2363 | fixed | Just after a stream's receiver had restarted, remote reads stated a watermark, and lacked acknowledged writes up to it. The stream's cut-off in status was too late by the same few microseconds. | `TestNoWatermarkPassesAnEntryThatAnEarlierReceiverLeftWaiting` in `internal/multicell/stream` | no |
| [2364](2364-an-heir-went-back-to-the-middle-of-its-backfill.md) | review-2364 | fixed | A standby was restored to disks from the middle of its backfill, and was then promoted. An old order that it had not yet copied was neither at the new home nor listed by a salvage. | `TestStoryASalvageListsTheWritesOfAnEarlierEpochThoughTheHeirWentBackToTheMiddleOfItsBackfill` in `internal/lab/sim` | no |
| [2366](2366-a-split-hid-a-gap-from-a-failover.md) | review-2366 | fixed | A span split, a range of its standby then went back, and the home was failed over. A write that had waited for the standby was neither at the new home nor listed by a salvage. | `TestStoryASalvageListsWhatAGapLacksFromBeforeItsSpanSplit` in `internal/lab/sim` | no |
| [2380](2380-a-restored-home-accepted-jobs-alone.md) | review-2380 | fixed | A home was restored to disks from a time when its spans of jobs had no standby, and was cut off. It accepted jobs. When it was reconnected, the spans moved to their later standbys, and those jobs were silently lost. | `TestStoryAHomeRestoredToWhenItHadNoStandbyLosesNoChangeToJobs` and `TestStoryAHomeRestoredBesideAFormerStandbyLosesNoJob` in `internal/lab/sim`, and `verified_test.go` in `internal/multicell/spanmanager` | no |
| [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md) | review-2381 | fixed | A restored home reached only its former standby, which had been cut off and replaced. The replacement was in a cell that the restored map called failed. The home accepted a job, which was dropped when the span moved to the replacement. | `TestStoryAHomeRestoredBesideAllTheCellsThatItKnowsLosesNoJob` and the later stories of `restoredalone_test.go` in `internal/lab/sim`, and `replay_test.go` in `internal/jobs/scheduler/engine` | no |
| [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md) | review-2382 | fixed | A home was restored to a time when a table's span had no standby. The span had since moved, or been failed over. The home acknowledged writes while it was cut off, and they were neither kept nor listed. | `TestStoryAHomeRestoredToWhenItHadNoStandbyKeepsOrListsTheWritesOfBothHistories` in `internal/lab/sim` | no |
| [2383](2383-two-methods-had-one-name.md) | review-2383 | fixed | A home that was cut off from the directory and from a span's standby stopped serving that span, although it could reach the directory by way of a third cell. | `TestStoryAHomeWithASchedulerRenewsItsLeasesByWayOfAThirdCell` in `internal/lab/sim` | no |
| [2400](2400-a-learner-from-before-a-restore-erases-later-writes.md) | review-2400 | fixed | Every disk of a cell but a learner's was restored, and a range took five writes. When the learner returned, status advised trusting it, and that trust erased the five writes. | `TestStoryALearnerFromBeforeARestoreErasesNoLaterWrite` in `internal/lab/sim` | no |
| [2401](2401-healthy-voters-wait-for-a-learner-that-cannot-win.md) | review-2401 | fixed | A leader stopped with an entry that only a learner had. The learner's disk hung, and its node was trusted needlessly. The two other voters had lost nothing, but elected no leader in 40 s. | `TestStoryVotersDoNotWaitForALearnerThatCannotWin` in `internal/lab/sim` | no |
| [2420](2420-an-abandoned-failover-undid-a-move.md) | review-2420 | fixed | A restored directory fenced a span that had moved since the backup, and the failover was never finished. The span went back to its old home all the same. If that had freed its copy, the span never served again, and an accepted job was out of reach. | `TestStoryAnAbandonedFailoverDoesNotGiveASpanBackToAFreedCopy`, `TestStoryAnAbandonedFailoverDoesNotUndoAMove` and `TestStoryAFailoverIsCalledOffByNewsOfAMoveThatComesAfterItsFence` in `internal/lab/sim` | no |
| [2421](2421-a-span-that-is-given-back-to-a-freed-copy.md) | review-2421 | fixed | An operator vouched for a live cell, and a restored directory overruled a span's move away from it. That cell had freed its copy, so the span did not serve again. | `TestStoryASpanServesThoughAnOperatorOverrulesItsMoveFromAFreedCopy` and `TestStoryATableKeepsItsWritesThoughAnOperatorOverrulesItsMoveFromAFreedCopy` in `internal/lab/sim` | no |
| [2422](2422-an-overruled-epoch-returned-with-a-former-standby.md) | review-2422 | fixed | In a test of one range, a restored directory took a span back an epoch, and a second one took it forward again. The range took that epoch's stale standby to be ahead. A span of jobs moves to such a standby. | `TestAFormerFollowerIsRememberedWhenItsEpochReturns` in `internal/storage/eval` | no |
| [2440](2440-a-new-scheduler-cannot-take-a-lost-task-back.md) | review-2440 | fixed | In the scheduler's test world, with the standby ten minutes behind, the home's scheduler died 18 s after a task's machine. The task had not run again 90 s after the fault, although two cells had room. | `TestALostTaskRunsAgainThoughItsSchedulerChangesWhileItsStandbyIsBehind` and the others of `unsent_test.go` in `internal/jobs/scheduler`, and `TestStoryLostTasksRunAgainThoughTheirSchedulerDiesWhileItWaitsForTheStandby` in `internal/lab/sim` | yes |
| [2441](2441-filter-files-could-use-the-space-for-writes.md) | review-2441 | fixed | A store wrote Bloom filters to a disk that was too low for clients' writes, and after splits it had more such files open than its limit. | `TestAFilterFileLeavesTheSpaceThatClientsNeed` and `TestSplitsDoNotTakeFilterFilesPastTheirLimit` in `internal/storage/store` | no |
| [2460](2460-spare-connections-could-take-every-descriptor.md) | review-2460 | fixed | A sender with 29 peers and a lossy link held 357 connections to them at once. Nothing but the number of peers bounded that. | `TestSpareConnectionsToAllPeersTogetherAreBounded` in `internal/replication/transport` | no |
| [2480](2480-a-report-from-before-a-trust-freed-a-standby.md) | review-2480 | fixed | In the simulation, one range of a home went back just as its standby was being replaced. The directory went by the home's report from before that, and freed the standby with the only copy of a write that had waited for it. | `TestStoryAStandbyIsNotReplacedByAReportFromBeforeItsHomeWentBack` in `internal/lab/sim` | no |
| [2500](2500-a-backfill-was-too-patient-on-a-long-link.md) | review-2500 | fixed | With a round trip of 0.8 s and busy cells, a backfill had not ended after two minutes, so the drill of [2061](2061-a-busy-stream-lags-on-a-long-link.md) still failed with `no_progress`. | `TestABackfillAcrossALongLinkOvertakesItsSpansWritesAsSoonAsOnAShortOne` in `internal/multicell/stream` | no |
| [2501](2501-a-long-link-that-narrows-can-cost-a-lease.md) | review-2501 | partly fixed | A link with a round trip of 0.9 to 1.2 s carried 1.5 to 2 MB/s each way, and then narrowed to 2 Mbit/s. A home that was also cut off from the directory refused writes with `no_lease`. | `TestStoryAHomeKeepsItsLeaseWhileABusyLongLinkBecomesNarrow` in `internal/lab/sim`. `TestStoryAHomeKeepsItsLeaseWhileItsOnlyRouteBecomesNarrow` is marked as expected to fail, and runs with `CELLSTONE_SOAK` | no |
| [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md) | review-2520 | fixed by [3000](../3000-what-has-lost-its-memory-waits.md) | A home was failed over, and then restored, while still cut off, to a time when a table's span had no standby. It answered reads and acknowledged a delete. After it was reconnected, the key was still at the new home, and no salvage listed the delete. | `TestStoryAHomeRestoredToWhenItHadNoStandbyKeepsOrListsItsDeletes` and `TestStoryAHomeRestoredToWhenItHadNoStandbyAnswersNothingAfterAFailover` in `internal/lab/sim` | no |
| [2521](2521-a-good-standby-is-taken-for-a-restored-home.md) | review-2521 | fixed by [3070](../3070-a-home-that-is-behind-stays-closed.md) | An operator trusted a replica of a standby's metadata range, from a time when that cell was the span's home and had no standby. The cell's whole and current copy was set aside. The home was down, so the span could not be failed over, and stayed closed. | `TestStoryAStandbyWhoseMetadataRangeWentBackCanStillTakeOver` in `internal/lab/sim`, and for what is left, `TestStoryAStandbyThatPartlyWentBackToBeingAHomeCanStillTakeOver`, which is expected to fail | no |
| [2522](2522-a-salvage-missed-the-writes-of-an-earlier-epoch.md) | review-2522 | fixed | A span moved, and its old home, now the standby, was restored to before the move and then promoted. An order from before the move, which had waited for its standby, was neither at the new home nor listed by a salvage, although the failed-over cell had it. | `TestStoryASalvageListsTheWritesOfAnEarlierEpochThatARestoredHeirLacks` and `TestStoryASalvageListsTheWritesOfAnEarlierEpochThoughTheHeirWentBackToBeforeItsBackfill` in `internal/lab/sim` | no |
| [2540](2540-a-learner-erases-later-writes-if-the-clocks-went-back.md) | review-2540 | fixed | Every disk of a cell but a learner's was restored, the clocks went back a minute, and a range took five writes. Status advised trusting the learner, and that trust erased the five writes. | `TestStoryALearnerFromBeforeARestoreErasesNoLaterWriteThoughTheClocksWentBack` in `internal/lab/sim` | no |
| [2541](2541-a-voter-that-missed-the-last-leader-waits-for-a-hung-learner.md) | review-2541 | fixed | A leader stopped with an entry that only a learner had. The learner's disk hung, and its node was trusted needlessly. One of the two other voters had been cut off for that leader's term, and they elected no leader in 40 s. | `TestStoryAVoterThatMissedTheLastLeaderDoesNotWaitForAHungLearner` in `internal/lab/sim` | no |
| [2560](2560-a-cell-lifted-a-fence.md) | review-2560 | fixed | In the simulation, a third cell told a fenced standby of a record that a restored directory had forgotten. The standby renewed its home's lease again, and was promoted all the same. The span had two homes until that lease ended. | `TestStoryAFenceHoldsThoughACellThatWasHeardRegainsALaterRecord` in `internal/lab/sim`, and `TestOnlyTheDirectoryLiftsAFenceWithARecordOfAnEarlierEra` in `internal/model/fleet` | no |
| [2600](2600-jobs-of-a-restored-home-that-are-not-replayed.md) | review-2600 | fixed by [3110](../3110-a-job-shard-waits-after-a-cold-start.md) | A restored home accepted a job beside a former standby. The job was lost when that home was destroyed before it reached the directory. It was also lost when the directory had been restored too, and the real standby returned after more than 5 minutes. | `TestStoryAJobOutlivesTheStaleHomeThatAcceptedIt` and `TestStoryAHomeRestoredWithTheDirectoryLosesNoJobToAStandbyThatReturnsLate` in `internal/lab/sim` | no |
| [2620](2620-a-failover-after-a-restored-home-learned-of-its-standby.md) | review-2620 | fixed | A home was restored to a time when a span had no standby, and acknowledged a put and a delete. It then learned of the standby that the span had gained since, and was failed over to it. Both writes were lost, and the salvage listed nothing. | `TestStoryASalvageListsWhatARestoredHomeWroteBeforeItLearnedOfItsStandby` in `internal/lab/sim` | no |
| [2621](2621-a-cut-off-from-a-lost-history.md) | review-2621 | fixed | A home was restored, and its clocks went back with its disks. It acknowledged a put and a delete, and was failed over. Both writes were lost, and the salvage listed neither. | `TestStoryASalvageListsWhatARestoredHomeWroteWithItsClocksBehindTheCutoff` in `internal/lab/sim` | no |
| [2622](2622-a-restored-directory-confirmed-a-restored-home.md) | review-2622 | fixed | A home and the directory were both restored to a time when a span had no standby, while its new home was cut off. The restored home acknowledged a delete, which was neither kept nor listed. | `TestStoryASalvageListsTheDeletesOfAHomeThatWasRestoredWithTheDirectory` in `internal/lab/sim` | no |
| [2623](2623-the-lag-left-out-a-replaced-standby.md) | review-2623 | fixed | In the simulation, a standby that had just been replaced was reported as ready, with a lag that was too short by some milliseconds. | `TestStoryACopyThatIsGivenUpIsNotReportedAsUpToDate` in `internal/lab/sim`, and `TestADeskSpeaksForNoCopyThatHasStoppedFollowing` in `internal/multicell/stream` | no |
| [2640](2640-a-restore-to-before-the-oldest-name-that-a-learner-has.md) | review-2640 | fixed by [3020](../3020-only-an-operator-chooses-a-learners-copy.md) | 258 leaders wrote in a range. Every disk of the cell but a learner's was then restored to before them, the clocks went back too, and the range took five writes. A trust of the learner erased those writes. | `TestStoryALearnerErasesNoLaterWriteThoughTheClocksWentBackPastHundredsOfLeaders` in `internal/lab/sim` | no |
| [2641](2641-voters-that-restarted-together-wait-for-a-hung-learner.md) | review-2641 | fixed by [3020](../3020-only-an-operator-chooses-a-learners-copy.md) | All three voters of a range lost power when only a learner had stored the last entry. The learner's disk hung, and its node was trusted needlessly. The voters restarted, one stopped again, and the other two elected no leader in 40 s. | `TestStoryVotersThatRestartedTogetherDoNotWaitForAHungLearner` in `internal/lab/sim` | no |
| [2660](2660-a-standby-was-freed-before-its-successor-had-caught-up.md) | review-2660 | fixed | In the simulation, a drain replaced a standby by a copy that was a little behind it, and the home then went back. A write and a delete that had not waited, and that the old standby had copied, were lost, and no salvage listed them. | `TestStoryAReplacedStandbyKeepsWhatItsSuccessorLacksIfTheHomeGoesBack` in `internal/lab/sim` | no |
| [2700](2700-a-new-scheduler-waits-to-repeat-a-delivery.md) | review-2700 | open | In the scheduler's test world, a lost task was sent to a cell that had just been cut off. The home's standby then fell ten minutes behind, the home's scheduler died, and the cut healed. The task had not run again 30 s after the fault. | `TestALostTaskWhoseDeliveryFailedIsSentAgainByTheNextScheduler` in `internal/jobs/scheduler` | no |
| [2741](2741-a-restart-beside-a-lagging-full-disk-stops-reads.md) | review-2741 | fixed | One disk of three filled, and its node fell behind. The other two filled, and one of their nodes restarted. The cell then answered no read until space was freed. | `TestStoryADepletedDiskTakesNoLongBacklogWhileAPeerRestarts` in `internal/lab/sim` | no |
| [2742](2742-a-restored-home-beside-a-former-standby-loses-writes.md) | review-2742 | fixed | A span's standby was cut off and replaced, and the span then moved. Its old home was restored to before all that, and got leases from the former standby. The writes that it acknowledged were deleted when it was reconnected, and no salvage listed them. | `TestStoryAHomeRestoredBesideAFormerStandbyKeepsOrListsItsWritesToASpanThatHasMoved` and `TestStoryAHomeRestoredBesideAFormerStandbyListsItsWritesToASpanThatWasFailedOver` in `internal/lab/sim` | no |
| [2743](2743-a-failed-home-beside-its-restored-heir-loses-jobs.md) | review-2743 | fixed | A home was cut off and failed over. Its heir was restored to when it was still the standby, and reached only that home. The home accepted jobs, which were lost when the two were reconnected to the fleet. | `TestStoryAFailedHomeBesideItsRestoredHeirLosesNoJob` in `internal/lab/sim` | no |
| [2744](2744-a-slow-redis-reader-loses-replies-at-a-planned-stop.md) | review-2744 | fixed | A node was stopped on purpose while a client with a deep pipeline was still sending. The node exited after 2 s, where `docs/applications/redis.md` promises 10 s, and the client lost the replies to commands that had taken effect. | `TestAPlannedStopWaitsBeyondItsTimeoutForARedisClientToTakeItsReplies` in `internal/server/node` | no |
| [2751](2751-a-node-that-starts-behind-leaves-a-write-in-doubt.md) | review-2751 | open | A node restarted with its clock a year behind. A Redis write that it took in its first second ended as unknown, with `request_id_too_old`. No data was lost, and no answer was wrong. | `TestANodeWithoutTheCellTimeLeavesNoWriteInDoubtForItsDate`, in `internal/server/redis` | no |
| [2800](2800-a-replayed-job-ran-beside-its-first-tasks.md) | review-2800 | fixed | A restored home accepted a job, and passed some of its tasks to its former standby. About 6 s after both were reconnected, the replay started one of those tasks at the real home, while its first instance was still stopping. That breaks P11. | `TestStoryAReplayedJobTakesOverTheTasksThatWerePassedOn` in `internal/lab/sim` | no |
| [2801](2801-provisional-requests-pile-up.md) | review-2801 | fixed by [3110](../3110-a-job-shard-waits-after-a-cold-start.md) | A cell whose map was not confirmed was sent the same job 200 times, and kept 200 copies of it in its metadata range. Nothing limits their number. | `TestProvisionalRequestsForOneJobDoNotPileUp` in `internal/jobs/scheduler`, and `TestAPileOfProvisionalRequestsIsReadInParts` for the part that is fixed | no |
| [2802](2802-a-replayed-job-runs-beside-tasks-in-a-sound-cell.md) | review-2802 | fixed by [3110](../3110-a-job-shard-waits-after-a-cold-start.md) | A provisional job's tasks were spread over three cells, and its own job shard then went to a copy that had never had it. The replay started a task that was still running in another cell. That breaks P11. | `TestAReplayedJobWaitsForItsFirstTasksInShardsThatHaveNotMoved` in `internal/jobs/scheduler` | no |
| [2820](2820-a-standbys-range-goes-back-to-being-a-home.md) | review-2820 | fixed | A span moved, and its old home became its standby. The three nodes that had that copy were restored to a time when the span had no standby. Its ranges acknowledged writes for 5 s. The copy was then replaced, and no salvage listed them. | `TestStoryAStandbysRangeThatGoesBackToBeingAHomeLosesNoOrder` and `TestStoryAStandbyWhoseRangeWentBackToBeingAHomeIsKeptThoughItsCellRestarts` in `internal/lab/sim` | no |
| [2821](2821-freed-copies-that-are-not-detected.md) | review-2821 | fixed by [3090](../3090-whom-a-cold-directory-waits-for.md) | An operator vouched for a live cell, and a restored directory overruled a history in which a copy had been freed. The cell did not report the copy as freed, so the span waited for it for ever. | the four marked stories in `internal/lab/sim/freedcopy_test.go`, of which `TestStoryASpanServesThoughItsHomeHasFreedAPartOfItsCopy` runs without `CELLSTONE_SOAK` | no |
| [2840](2840-old-disks-with-a-leader-pass-over-a-stalled-learner.md) | review-2840 | fixed | All three voters of a range went back to old disks and elected a leader. A learner that had five later writes was trusted while its disk stalled for seconds. The voters went on without it, and those writes were lost. | `TestStoryOldDisksThatHaveALeaderWaitForALearnerWhoseDiskStalls` in `internal/lab/sim` | no |
| [2841](2841-voters-wait-for-a-hung-learner-that-applied-nothing-of-its-last-term.md) | review-2841 | fixed by [3020](../3020-only-an-operator-chooses-a-learners-copy.md) | A leader stopped just after its election, while one voter was cut off. A learner had that leader's first entry. Its disk hung, and its node was trusted needlessly. The two voters that were left elected no leader in 40 s. | `TestStoryVotersDoNotWaitForAHungLearnerThatAppliedNothingOfItsLastTerm` in `internal/lab/sim` | no |
| [2842](2842-old-disks-with-a-dropped-write-refuse-a-learner.md) | review-2842 | fixed by [3020](../3020-only-an-operator-chooses-a-learners-copy.md) | All three voters of a range went back to old disks, which had a write that the range had since dropped. A learner had five later writes. Status did not name it, and the trust that it advised gave those writes up. | `TestStoryAWriteThatWasNeverAcknowledgedDoesNotOutweighALearner` and `TestStoryALearnerKeepsItsWritesThoughARestoreOfTheVotersIsUndone` in `internal/lab/sim` | no |
| [2860](2860-a-home-that-went-back-believed-an-unsent-mark.md) | review-2860 | fixed | In the simulation, an operator trusted a replica that had been cut off while some lost tasks waited to be passed on. They had since started in another cell. The home took them back, and ran them a second time. | `TestStoryATrustedReplicaTakesBackNoTaskThatHasSinceRunElsewhere` in `internal/lab/sim`, and `TestANodeThatOutlivesARestoreDoesNotVouchForAnUnsentMark` in `internal/jobs/scheduler` | no |
| [2861](2861-a-restored-home-runs-a-task-that-it-had-passed-on.md) | review-2861 | fixed by [3110](../3110-a-job-shard-waits-after-a-cold-start.md) | In the simulation, a cell passed three lost tasks to other cells. It was then restored from earlier disks, with its standby out of reach, and started the tasks again while they still ran there. | `TestStoryAHomeRestoredToBeforeItPassedTasksOnDoesNotRunThemToo` in `internal/lab/sim` | no |
| [2862](2862-a-restored-home-forgets-a-remote-lease.md) | review-2862 | fixed by [3110](../3110-a-job-shard-waits-after-a-cold-start.md) | In the simulation, a cell ran three lost tasks on remote leases, and was restored from disks that lacked those leases. A task started again 5 s after the restore, while its remote lease still ran. | `TestStoryARestoredHomeStartsNoTaskThatStillRunsOnARemoteLease` in `internal/lab/sim` | no |
| [2863](2863-a-relay-brought-a-lease-to-a-failed-home.md) | review-2863 | fixed | In the simulation, a home was cut off and failed over, and its heir was restored to before that. The two reached only a third cell, which knew of the failover and still relayed a lease. The old home answered a read. | `TestStoryNoRelayBringsAFailedHomeALeaseFromItsRestoredHeir` in `internal/lab/sim` | no |
| [2900](2900-a-trusted-node-kept-a-stale-confirmation.md) | review-2900 | fixed | A node was cut off from its cell while a span had no standby. The span gained one and was failed over, and the cell's other disks were lost. An operator trusted that node, and it acknowledged a delete that was neither kept nor listed. | `TestStoryASalvageListsTheDeletesOfAHomeTrustedBackToWhenItHadNoStandby` in `internal/lab/sim` | no |
| [2901](2901-two-more-copies-that-were-freed-too-soon.md) | review-2901 | fixed | In the simulation, a write that had not waited reached a standby, which was then replaced. The home went back, and no salvage listed the write. Either that standby had a gap elsewhere, or its successor had stalled. | `TestStoryAWriteThatReachedAStandbyWithAGapSurvivesItsReplacement` and `TestStoryAWriteThatReachedAReplacedStandbyIsKeptByTheCopyThatOvertookItsSuccessor` in `internal/lab/sim` | no |
| [2902](2902-a-failed-over-home-vouches-for-a-replaced-standby.md) | review-2902 | fixed by [3070](../3070-a-home-that-is-behind-stays-closed.md) | In the simulation, a home was failed over while its new standby lacked a write that the replaced one had. The home returned, and the replaced standby was freed. The home was then restored before it had been salvaged, and no salvage listed the write. | `TestStoryAWriteThatReachedAReplacedStandbySurvivesARestoreOfItsFailedOverHome` in `internal/lab/sim` | no |
| [2903](2903-a-failover-erased-a-final-figure.md) | review-2903 | fixed | In the simulation, a standby was replaced, another backfill began, and the home was failed over. No cell went back. But the directory said that the home had lost writes, and the old standby's salvage listed writes that the new home had. | `TestARetiredHomeKeepsTheFinalFigureThatIsStillAwaited` in `internal/storage/eval` | yes |
| [2920](2920-both-ends-of-a-move-are-restored.md) | review-2920 | fixed by [3000](../3000-what-has-lost-its-memory-waits.md) | A span moved to its standby, and both cells were then restored to before the move. The old home got leases from the other, and acknowledged writes. Those that had not been copied when the cells learned of the move were lost, and no salvage listed them. | `TestStoryAHomeRestoredTogetherWithItsSuccessorKeepsOrListsItsWrites` in `internal/lab/sim`, and for what is left, `TestStoryAHomeRestoredTogetherWithItsSuccessorListsItsWritesThoughItRestarts`, which is expected to fail | no |
| [2921](2921-a-stale-cell-hides-a-restore.md) | review-2921 | fixed | A restored home acknowledged writes beside a former standby. It then heard from a cell that had been cut off before the span moved, and only later of the move. The writes were deleted, and no salvage listed them. | `TestStoryARestoredHomeThatFirstHearsFromAStaleCellListsItsWrites` in `internal/lab/sim` | no |
| [2922](2922-a-copy-that-was-set-aside-is-promoted.md) | review-2922 | fixed | A span moved, and its old home became the standby. During a failover of the new home, that standby was restored to when it was the home and had another standby. It was promoted. An order from before the move was neither at the new home nor listed, although the failed-over cell had it. | `TestStoryASalvageListsTheWritesOfAnEarlierEpochThoughTheHeirHadSetItsCopyAside` in `internal/lab/sim` | no |
