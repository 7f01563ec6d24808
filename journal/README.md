# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what we got wrong.
Entries are history, and are not kept up to date. `docs/` says how things are now.

Numbers are grouped by area: 001 the core, 010 the client, 020 the benchmark, 030 local fleets, 040 the control plane,
050 the simulation, 060 drills, 070 reviews, 080 measurements, from 100 the work between cells, 160 the last gaps in one cell, 170 those between cells, and 180 how a stream gains a span.
185 is a review of the faster store, and 190 a check of the promises from outside. From 200 comes the scheduler, and from 220 tasks on a node. From 230 come the fence for tasks, and loans. From 240 come the drills of jobs.
At 250 jobs enter the simulation.
From 260 come the drills of overload, the retry budget, and headroom.
270 is admission, and 271 how a lost cell's neighbors are kept. From 300 comes the work on speed.
From 320 come the benchmark's cases, and the cost of its load.
304 is a standby's two copies, 305 a trial of the deployment guide, and 330 a cell that its own load kept down.
From 400 come TLS, tokens and the event log; from 420 the Redis door; from 430 the console and the metrics; and from 440 backups and rolling restarts.
450 is a review of security, the Redis door and backups.
460 is what the checker lets a failover excuse, and 461 a second check of the promises from outside.

"The prototypes" are throwaway programs that were measured before the project began, on a 32-core virtual machine. They
had no faults, reads or snapshots. A figure marked *derived* is arithmetic, not a measurement.

## Losses, wedges and false reports

Entries from 500 follow the first use of Cellstone by outsiders, who found fifteen faults.

| Entry | The question | The answer |
| --- | --- | --- |
| [500](500-a-sweep-that-deleted-live-keys.md) | Why did acknowledged keys vanish? | A stale expiry entry showed through two write buffers. That is fixed, and the sweep now reads a row before it deletes it. |
| [501](501-background-work-takes-time.md) | Why did the simulation miss that? | Its background work took no time. Now requests interleave with every step of it. |
| [502](502-the-store-against-a-map.md) | How is the store checked on its own? | A randomized test holds background work at every step, and compares with a plain map. |
| [503](503-a-lost-copy-that-hid-its-lag.md) | Could a standby's lag be understated? | Yes, if its copy was lost while a segment was being stored. Fixed. |
| [504](504-a-trim-in-the-middle-of-an-apply.md) | Why did a node panic in an election? | Its log was trimmed in the middle of an apply. Fixed. |
| [505](505-two-failures-in-18000-seeds.md) | What did 18,000 new seeds find? | Clock drift could understate a stopped stream's lag, and one slow disk kept a small cell from taking a span. Both are fixed. |
| [510](510-one-bound-on-an-entry.md) | What bounds the size of an entry? | The evaluator counts all that a request stores, and refuses over 4 MiB + 64 KiB. |
| [511](511-limits-for-the-whole-node.md) | What bounds a node's queues? | Limits for the whole node, beside those for each range. |
| [512](512-large-requests-in-the-simulation.md) | How are size limits simulated? | One seed in twelve sends the largest requests, and one in three runs backups. |
| [520](520-a-directory-of-nine.md) | What shape of directory outlives a region and one more machine? | Nine voters, three in each region. |
| [521](521-the-record-of-a-failover.md) | Where is a failover's possible loss kept? | In the fleet's map, in the write that makes the new epochs. |
| [530](530-leases-without-the-metadata-range.md) | How are span leases renewed without the metadata range? | A node asks the grantors itself when its span manager does not answer. |
| [531](531-what-waits-for-the-metadata-range.md) | What still waits for the metadata range? | Jobs, repair, and granting leases to other cells. |
| [540](540-a-time-that-a-majority-agrees-on.md) | How is one wrong clock kept from doing harm? | Nodes use a time that only a majority of clocks can move. |
| [541](541-certificates-before-the-time-is-known.md) | How are certificates checked before that time is known? | Leniently, until it is agreed. |
| [550](550-what-a-tasks-token-may-do.md) | What may a task's token do? | No more than its submitter and its job's file allow, and only while its lease lasts. |
| [551](551-a-full-disk.md) | What does a node do on a full disk? | It stays up on preallocated files, answers reads, and refuses writes. |
| [552](552-evicting-tasks.md) | How are tasks kept from the store's disk and memory? | They are polled and evicted. |
| [560](560-a-doubt-excuses-nothing.md) | What may a failover excuse in a recorded history? | Nothing that is only in doubt. |
| [561](561-the-exact-cut-off.md) | Was the exact check of a cut-off right? | No. Two exact cases replace it. |
| [562](562-the-extra-load.md) | What else do drills record? | Keys with a ttl, requests at every size limit, backups, and the JSON and Redis listeners. |
| [563](563-a-large-entry-on-a-narrow-link.md) | Why did a stream stop on a narrow link? | A pull timed out while its answer was still arriving. Fixed. |
| [565](565-spans-and-streams-in-one-answer.md) | Why did `cell-drain` report a torn prefix? | The recorder joined two answers, and a standby was replaced between them. It now uses one. |
| [570](570-a-loan-granted-after-the-final-checks.md) | Why did job seed 77400150 fail? | The final checks did not wait for requests under way. |
| [571](571-a-crash-in-the-race-detector.md) | Why did the race detector crash? | A bug in Go's runtime, which one processor avoids. |
| [572](572-restoring-weakened-tests.md) | Which tests had been weakened? | Each is listed, with how it was restored. |
| [573](573-a-success-that-nobody-saw.md) | Why was a task reported to have succeeded unseen? | The cause was not found. A new check tells a lost report from a false success. |
| [580](580-one-cut-link.md) | How do streams get around one cut link? | Another node of the caller's cell relays the connection. |
| [581](581-refusing-what-is-not-understood.md) | What happens to a request that is half understood? | It is refused. |
| [582](582-a-joint-range-with-empty-voters.md) | Can a range recover when most of its new voters are empty? | Now it can: a candidate sends them snapshots. |
| [583](583-four-drills-that-failed-in-the-soak-test.md) | Why did four drills fail in the soak test? | Two faults in the system, one in a scenario, and an overloaded machine. |
| [584](584-a-slewed-clock.md) | Does a slewed clock do harm? | It did. A range's time now runs slow until it has lost its lead. |
| [597](597-memory-for-arriving-frames.md) | How are arriving frames bounded, if a sender may stall? | Large frames reserve memory, and a slow sender is disconnected only while another waits. |
| [598](598-spilling-a-streams-entries.md) | What if the entries of one instant do not fit in a receiver's memory? | It spills them to rows, and reads them back one at a time. |
| [599](599-what-the-last-soak-found.md) | Why did four simulated fleets never settle? | A backfill's page reserved all the memory, and a failover joined one that had been called off. |

Independent reviews of that work:

| Entry | What it examined |
| --- | --- |
| [590](590-a-review-of-leases-and-failovers.md) | Leases, the failover's record, the directory, and the relay. |
| [591](591-a-review-of-tasks-disks-and-restored-tests.md) | Tasks' tokens, full disks, and the restored tests. |
| [592](592-a-review-of-the-cell-time.md) | The cell time. |
| [593](593-a-review-of-expiry-sizes-and-the-extra-load.md) | Expiry, size limits, queues, and the recorded load. |
| [594](594-the-fifteen-faults-from-outside.md) | The faults from outside use, tried again from outside. |
| [595](595-the-promises-on-separate-machines.md) | The promises, under real power losses, full disks and wrong clocks on separate machines. |
| [596](596-a-review-of-the-late-fixes.md) | The late fixes: refilling a joint range, large entries, slowed time, and the tests that changed with them. |
| [650](650-a-review-of-the-client-and-of-changed-tests.md) | The new Go client, and the tests that changed with it and since. |

## Callers

| Entry | The question | The answer |
| --- | --- | --- |
| [600](600-the-blocking-load-generator.md) | Does the blocking load generator measure itself? | It is measured against a stub that gives right answers, and its calls share no parent context. |
| [601](601-what-the-stall-drills-measure.md) | What do the stall and overload drills measure? | Returns and needless elections too. A miss fails a drill with `--enforce-targets`. |
| [610](610-a-client-for-blocking-callers.md) | Why did the Go client collapse under blocking callers? | It had one lock. With a queue for each range, it holds 200,000 writes/s against mock nodes. |
| [611](611-a-client-that-is-offered-too-much.md) | What does the client do when it is offered too much? | It limits pending calls on refusals, late answers or a long run queue. Some targets are missed. |
| [692](692-why-an-overloaded-client-collapsed.md) | Why did an overloaded client collapse with idle cores? | A timer started goroutines without bound, and its limits grew with the processors. Callers that fill their own cores cannot be helped. |

## Stalls

| Entry | The question | The answer |
| --- | --- | --- |
| [620](620-sick-nodes.md) | How is a node that is slow but alive found? | It compares its own delays with its peers'. One that is short of CPU leads nothing after 0.6 to 0.8 s. |
| [621](621-a-lossy-link.md) | How is a lossy link found, without blaming nodes of a lossy network? | A stall counts twice, and peers remember theirs for 8 s. A leader that cannot transfer steps down. |
| [680](680-why-a-starved-node-still-cost-refusals.md) | Why did a node that is short of CPU still cost refusals? | Its verdict came after its queue had filled, and one peer could get all its ranges. It now leads nothing after about 0.5 s. |
| [681](681-a-majority-with-a-lossy-link.md) | Why does a majority with a lossy link stall for a second or two? | TCP's retransmission timer silences the link for that long. It stays a known miss. |
| [682](682-a-disk-that-only-looked-hung.md) | Why did a restarted or paused node call its disk sick? | Its own lateness was counted as a wait for the disk. It no longer is. |
| [630](630-one-election-and-named-successors.md) | Why did votes split, and one survivor win every range? | A fixed order of campaigns. Now ties are broken in the pre-vote, and leaders name successors. |
| [631](631-a-timeout-that-adapts.md) | How short can the heartbeat timeout be? | 60 ms for a busy leader, raised by each link's peak delay. It has the measured stalls. |
| [632](632-an-exit-helper.md) | Is a second process worth it, to notice a kill sooner? | Yes. It takes the median stall from about 120 ms to about 30. |
| [640](640-an-event-loop-that-does-not-wait.md) | Why did the event loop wait when nothing had failed? | For the store's lock and for large allocations. Both are now divided into small parts. |
| [641](641-a-new-leader-and-a-returning-node.md) | What slows a new leader, and a node that returns? | Missing Bloom filters and unpaced catching up. Followers now keep filters, and old entries have a small window. |
| [651](651-a-review-of-sick-nodes-and-catching-up.md) | What did an independent review of the nodes' changes find? | Saturated disks made their nodes sick in turn, and pacing slowed a follower that its range was waiting for. Both are fixed. |
| [652](652-a-newcomer-after-the-stall-work.md) | What does a newcomer meet, with a server of their own and failing nodes? | No wrong answer, nine misleading texts, and stalls of 1 to 2 s when a lossy node is the last spare. |
| [655](655-a-review-of-the-store-the-disk-timing-and-admission.md) | What did an independent review of entries 670 to 692 find? | No wrong answer. A very late event loop can hide a hung disk, and overload is not counted if every deadline is short. Both are left. |
| [660](660-stalls-and-the-hot-item-on-separate-machines.md) | What are the stalls, and the hot item's rate, on separate machines? | Failures meet their targets. A node's return and the hot item do not. |
| [670](670-a-store-that-falls-behind.md) | Why did the store report falling behind? | Mostly because a restarted node was replaying. After 100 flushes, compactions also copied every large value; now after 1,000. |
| [671](671-what-held-up-a-connection.md) | What delayed writes around a kill, apart from the election? | A third memtable, and prefetches that closed iterators. Both are avoided. p99 is still slow to be normal. |
| [672](672-a-restarted-node-that-led-too-soon.md) | Why did a long drill of kills give millions of errors? | A restarted node led before it had rebuilt its Bloom filters. It now waits. Errors return once the store is larger still. |
| [690](690-the-batch-window-and-the-hot-item.md) | Should the batch window be fixed, and what limits a hot item? | It stays adaptive. The leader's event loop limits one item to about 100,000 decrements/s on separate machines. |
| [691](691-room-in-a-bloom-filter.md) | Why did a hot item's leader search Pebble for new request IDs? | Its Bloom filter filled at once. A new filter now has room for growth. |

## Bugs and their fixes

Independent reviews found about 120 bugs at `9fe74d7`. A bug's id names its review and its number there. Ids that begin with `review` were found later,
by reviews of the fixes. Open bugs that nobody has yet worked on have no entry, and are in the README's [known issues](../README.md#known-issues).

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
| [760](760-copies-that-went-back.md) | operations-1, fleetsim-2, identity-4 | fixed | after a restore or `node trust`, a standby had a silent gap, which a drain then made the home; and a restored home differed from its standby for good. | `TestGoingBackSeeds` and the stories beside it in `internal/lab/sim` | no |
| [761](761-a-broken-stream-kept-its-memory.md) | cells-6 | fixed | a broken stream's receiver kept the memory that it had reserved, so its replacement on the same node fetched one entry in each round trip and never finished. | `TestStoryABrokenStreamLeavesItsMemoryToItsReplacement` in `internal/lab/sim` | yes, by `TestFleetJobSeeds` with seed 301809100301 |
| [762](762-a-receiver-short-of-memory-crawled.md) | cells-7 | fixed | with little stream memory, one range or one page of a backfill took all of it, so the stream fell ever further behind. | `TestRangesThatAreBehindShareThePool` and `TestAWaitingPageLeavesRoomForTheEntriesBeforeIt` in `internal/multicell/stream` | yes, by `TestFleetSeeds` with seed 913149855193 |
| [763](763-a-saved-map-hid-a-new-span.md) | cells-9 | fixed | a failover kept a client's second write and dropped its first, though both were in one stream. | `TestStoryAStreamWaitsForASpanThatOnlyTheSavedMapKnowsOf` in `internal/lab/sim` | no |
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
| [820](820-dated-expiries-after-clocks-were-ahead.md) | suspects-2 | fixed | after all of a cell's clocks had been a day ahead for five seconds, a key that was given a date an hour away was deleted at once. | `TestExpiriesAreInTheCellTimeAfterClocksWereAhead` in `internal/storage/eval` | no |
| [821](821-an-expired-certificate-at-a-nodes-start.md) | suspects-1 | fixed | a node that had just started accepted an expired certificate, whose holder made a permanent admin's token with one request. | `TestANodeWithoutTheCellTimeRefusesAnExpiredCertificate` in `internal/server/node` | no |
| [822](822-a-refused-multi-or-exec.md) | clients-1 | fixed | under overload a Redis MULTI was refused and its commands then ran unguarded, or an EXEC was refused and later commands were queued for ever. | `TestTheCommandsOfARefusedMULTIDoNotRun` in `internal/server/redis` | no |
| [823](823-one-deadline-for-a-redis-command.md) | promises-1 | fixed | with no fault, a Redis command waited for 8 s behind others, so its client sent it three times, and one INCR counted three times. | `TestACommandsWaitForOtherConnectionsCountsTowardItsTimeout` in `internal/server/redis` | no |
| [824](824-an-empty-guard.md) | clients-6 | fixed | `cellstone txn` took an empty `min:` for no guard, so stock went to -4, and it changed characters in the strings of a JSON file. | `TestAGuardThatIsEmptyOrFalseIsAnError` in `cmd/cellstone/internal/cli` | no |
| [825](825-redis-reads-beside-refused-writes.md) | clients-7, suspects-15 | fixed | on full disks, or beyond a lag limit, three quarters of Redis reads were refused because another client's write was. | `TestReadsAndDeletesGoOnBesideWritesThatFullDisksRefuse` in `internal/server/redis` | no |
| [826](826-replies-lost-at-a-planned-stop.md) | clients-5 | fixed | a node that was stopped on purpose dropped the replies to Redis commands that had taken effect. | `TestClosingDeliversTheRepliesOfAClientThatIsStillSending` in `internal/server/redis` | no |
| [827](827-a-tasks-token-from-an-expired-certificate.md) | suspects-16 | partly fixed | an expired certificate could sign a task's token with any rights, and one token had many spellings. | `TestAnExpiredCertificateSignsNoTokenForALaterLease` in `internal/auth/credentials` | no |
| [828](828-ten-thousand-tokens.md) | aging-6 | fixed | after a fleet had had 10,000 tokens, no machine could join, though none of them was valid. | `TestTokensThatExpiredLongAgoDoNotKeepNodesFromJoining` in `internal/auth/credentials` | no |
| [840](840-marking-known-bugs.md) | none; this is how every open bug is tested | fixed | open bugs had no tests in the project, because Go has no way to say that a test is expected to fail. | `TestAMarkJudgesItsTest` and `TestTheReadmeListsExactlyTheMarkedBugs` in `internal/lab/knownbug` | no |
| [851](851-a-new-home-that-was-named-as-closed.md) | stories-1 | fixed | A failover's answer named a healthy new home among those that had yet to serve. | `TestStoryAFailoverDoesNotNameANewHomeThatServes` in `internal/lab/sim` | no |
| [852](852-packet-loss-that-begins-everywhere.md) | stories-3 | partly fixed | When all of a cell's links began to lose packets together, one node was often called sick, and gave up its leaderships. | `TestLossThatBeginsEverywhereSeldomMakesANodeSick` in `internal/replication/sickness` | no |
| [860](860-a-check-of-the-promises-after-the-first-fixes.md) | review-860 | fixed | an independent review found no lost write in 39 fault scenes, but one client's remote reads go backward after a standby's whole cell is restored. | `TestRemoteReadsWaitForAStandbyThatWentBack` in `client`; [entry 927](927-remote-reads-went-backward-after-a-restore.md) has the fix | no |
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
| [883](883-a-span-manager-that-went-back.md) | review-883 | fixed | after a cell's metadata range alone went back, its nodes and receivers ignored every new map, and moves never ended. | `TestStoryASpanManagerThatHasGoneBackIsStillObeyed` in `internal/lab/sim` | no |
| [884](884-a-gap-found-during-a-failover.md) | review-884 | fixed | a failover that began before a standby's gap was noticed stated a small loss, and promoted the copy with the gap. | `TestStoryAFailoverIsCalledOffForAGapThatIsFoundMeanwhile` in `internal/lab/sim` | no |
| [885](885-jobs-that-a-restored-home-lost.md) | review-885 | fixed | after a home was restored from old disks, the standby that had its accepted jobs was deleted, with only a line in the log. | `TestStoryAJobOutlivesARestoreOfItsHome` in `internal/lab/sim` | no |
| [886](886-a-failover-to-a-restored-standby-of-jobs.md) | review-886 | fixed | a failover promoted a standby that had been restored from old disks, and did not say that accepted jobs were missing. | `TestStoryAFailoverToARestoredStandbySaysThatJobsMayBeLost` in `internal/lab/sim` | no |
| [887](887-a-standby-replaced-without-a-comparison.md) | review-887 | fixed | a standby with the only copy of confirmed writes was deleted, because it was replaced before it could compare itself with its restored home. | `TestStoryAStandbyThatCannotBeComparedKeepsWhatItsHomeHasLost` in `internal/lab/sim` | no |
| [888](888-deletes-that-a-restored-home-lost.md) | review-888 | partly fixed | a key whose delete had reached the standby came back when its home was restored, and no salvage listed it. | `TestStoryASalvageListsTheDeletesThatARestoredHomeHasLost` in `internal/lab/sim` | no |
| [889](889-a-standby-that-went-back-to-before-a-split.md) | review-889 | fixed | a trusted range of a standby was wider than the receiver knew it to be, and refused every delivery. | `TestStoryAStandbyThatGoesBackToBeforeASplitIsBackfilled` in `internal/lab/sim` | no |
| [890](890-a-new-home-that-went-back-to-the-middle-of-its-move.md) | review-890 | fixed | a new home was restored from disks that were copied during its move, and the last writes before the move were then in no copy and no salvage. | `TestStoryANewHomeThatGoesBackToTheMiddleOfItsMoveIsNoticed` in `internal/lab/sim` | yes, by `TestGoingBackSeeds` with seed 88603 |
| [891](891-a-run-gets-no-user-id-that-is-in-use.md) | review-891 | fixed | A run could get the user ID of an account, or of a process that held no visible ticket, and its guard would then kill that user's processes. | `TestARunGetsNoUserIDThatAProcessOrAnAccountHas` in `internal/jobs/runner` | no |
| [892](892-a-checksum-alone-gets-no-cached-file.md) | review-892 | fixed | A job that knew only a file's checksum got the file that another job had fetched from a secret URL. | `TestAChecksumAloneGetsNoJobTheFileOfAnother` in `internal/jobs/runner/fetch` | no |
| [893](893-open-files-of-a-task-in-a-container.md) | review-893 | fixed | On a root node in a container, a task that filled the disk with an open, deleted file was never evicted. | `TestRootInAContainerKeepsTasksApartAndMeasuresTheirFiles` in `internal/jobs/runner` | no |
| [900](900-a-successor-waits-for-the-ranges.md) | review-900 | fixed | A new directory failed over, with no `cell vouch`, a cell that the old directory could still renew, so a span could have two homes. | `TestANewDirectoryFailsOverNoCellWhoseRangesItHasNotReached` in `internal/multicell/directory` | no |
| [901](901-the-time-comes-before-a-commit.md) | review-901 | fixed | A leader that had been frozen with both its clocks acknowledged a write after its span had a new home, because a Raft message reached it before any heartbeat. | `TestStoryAFrozenLeaderLearnsTheTimeBeforeItAnswers` in `internal/lab/sim` | no |
| [902](902-a-lag-counts-a-freeze.md) | review-902 | fixed | A standby whose machine had been frozen with its monotonic clock for 20 s stated a lag of 5 s, when the link had been dead for 25 s. | `TestStoryALagCountsAFreezeOfTheStandbysMachine` in `internal/lab/sim` | no |
| [903](903-a-freeze-is-forgotten-at-a-restart.md) | review-903 | open | A node that restarted after its machine had been frozen with its monotonic clock stated a lag of 5 s, when the link had been dead for 25 s. | `TestStoryALagCountsAFreezeFromBeforeARestart` in `internal/lab/sim` | no |
| [904](904-a-dropped-failover-is-answered.md) | review-904 | fixed | If an era began just after the fence, the call for a failover got no answer, and the spans stayed fenced until it timed out. | `TestAFailoverThatANewEraDropsIsAnsweredAtOnce` in `internal/multicell/directory` | no |
| [910](910-a-node-that-returned-after-trust-erased-later-writes.md) | review-910 | fixed | A node that an operator had given up came back with a later generation of each range, and the replicas that held every write since erased themselves. | `TestANodeThatReturnsAfterTrustErasesNoLaterWrite` in `cmd/cellstone` | no |
| [911](911-a-new-term-erased-the-mark-of-a-refilled-replica.md) | review-911 | fixed | A snapshot on a new disk lost its mark in the log when a peer raised its term, so after a restart it no longer counted as a blank. | `TestARefilledReplicaKeepsItsMarkThroughANewTerm` in `internal/replication/replica` | no |
| [912](912-a-story-of-leases-passed-for-another-reason.md) | review-912 | fixed | A story that demands a refusal for lack of a lease passed only because its range had no leader. | `TestStoryAReplacedStandbyCannotRenewANodeWithAnOldMap` in `internal/lab/sim` | no |
| [913](913-a-restore-does-not-undo-a-revoked-certificate.md) | review-913 | fixed | A node that only the lost history had removed exited with the advice to empty its folder, although the restored cell needed its replicas. | `TestARemovedNodeSaysHowToReturnWithItsData` in `internal/auth/credentials` | no |
| [920](920-a-repeated-restore-into-a-cell-that-goes-back.md) | review-920 | fixed | A restore that was run again exited 0 without a key that it had loaded, after the home went back. | `TestARepeatedRestoreLoadsAgainWhatItsHomeHasLost` in `internal/multicell/backup` | no |
| [925](925-remote-reads-went-backward-for-one-client.md) | clients-3 | fixed | when a standby was replaced by a slower one, one Go client read at watermark 2000 and then at 1000, in one epoch. | `TestRemoteReadsOfTwoRangesDoNotGoBackwardWhenTheStandbyIsReplaced` and `TestRemoteReadsOfOneKeyDoNotGoBackwardAfterAMoveThatTheClientMissed` in `client` | no |
| [926](926-remote-reads-went-backward-through-a-gateway.md) | clients-4 | fixed | while a standby was replaced by a slower one, one token read a count of 187 through a node, and another token then read 151 through the same node. | `TestRemoteReadsOfClientsThatShareWatermarksDoNotGoBackward` in `client`, and `TestForwardersShareTheirWatermarks` in `internal/server/node` | no |
| [927](927-remote-reads-went-backward-after-a-restore.md) | review-860 | fixed | one Go client read a count of 27 at a standby, and then 9 in the same epoch, after all the disks of that cell were restored. | `TestRemoteReadsWaitForAStandbyThatWentBack` in `client` | no |
| [930](930-the-list-of-processes-outgrew-a-full-disk.md) | review-930 | fixed | In a large cell, a node with a full disk could not save its list of processes, so no peer that restarted could rejoin through it. | `TestANodeOfALargeCellSavesProcessesOnAFullDisk` in `internal/control/membership` | no |
| [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) | review-931 | open | On a connection that always had commands waiting, an INCR was refused as late 61 ms after it was sent, though the timeout was 2 s. | `TestACounterThatIsNotLateRunsOnAConnectionThatIsAlwaysBusy` in `internal/server/redis` | no |
| [935](935-a-majority-that-was-given-up-serves-again.md) | review-935 | open | Nodes that `node trust` had given up started while the trusted nodes were down, and acknowledged a write that the cell did not keep. | `TestAMajorityThatReturnsAfterTrustAcknowledgesNoWriteThatIsLost` in `cmd/cellstone` | no |
| [936](936-a-restarted-replica-took-its-peers-for-given-up.md) | review-936 | fixed | A replica that restarted just after `node trust` took sound peers for empty disks, and kept waiting for them. | `TestARestartedReplicaBelievesPeersThatAppliedAChangeFromBeforeTheTrust` in `internal/replication/replica` | no |
| [937](937-two-trusts-give-the-same-count.md) | review-937 | open | A replica on a trusted disk was dropped by a move that had been given up, because that move came after an earlier trust which the disk had missed. | `TestAMoveThatASecondTrustGaveUpDropsNoReplica` in `internal/replication/replica` | no |
| [940](940-a-frozen-leader-trusts-its-permits.md) | review-940 | open | A range's leader that had been frozen with both its clocks accepted a task's write after the task's successor had begun, which breaks P11. | `TestStoryAFrozenLeaderTakesNoWriteUnderAnExpiredPermit` in `internal/lab/sim` | no |
| [945](945-a-new-directory-leader-and-a-restored-standby-of-jobs.md) | review-945 | open | a failover to a restored standby did not say that accepted jobs may be missing, because the directory had a new leader. | `TestStoryANewDirectoryLeaderKnowsThatARestoredStandbyMayLackJobs` in `internal/lab/sim` | no |
| [946](946-a-new-directory-leader-and-a-silent-standby.md) | review-946 | open | a write that had waited for the standby was at no home and in no salvage, after its home was restored and the silent standby was failed over. | `TestStoryANewDirectoryLeaderKeepsASilentStandbyThatIsAheadOfItsHome` in `internal/lab/sim` | no |
| [947](947-remote-reads-across-the-spans-of-a-stream.md) | review-947 | open | one Go client read a span at watermark 2000, and then another span of the same stream at 1000, after their standby was replaced. | `TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsReplaced` in `client` | no |
| [948](948-a-learner-that-outlives-a-trust.md) | review-948 | open | In one of 60 new seeds, two replicas of a range had different contents at the same log index after `node trust`. | `TestReplicasAgreeAfterATrustThatALearnerOutlives` in `internal/lab/sim` | yes, by `TestGoingBackSeeds`, with seed 94538 |
| [949](949-a-salvage-lists-a-delete-that-nobody-made.md) | review-949 | open | After a home and a range of its standby had both gone back, a salvage listed as deleted a key that the standby had merely lost. | `TestStoryASalvageListsNoDeleteForKeysThatTheStandbyHasLost` in `internal/lab/sim` | no |

These entries are about the tests and the costs.

| Entry | Subject |
| --- | --- |
| [850](850-tests-that-passed-by-luck.md) | Tests that passed by the luck of their seeds |
| [853](853-what-the-fixes-for-lost-data-cost.md) | What the fixes for lost data cost in steady operation |
