# Journal

Each entry gives a problem, the options with their numbers, the choice, and what we got wrong. Entries are history, and [the manual](../docs/README.md) says how things are now.
One that a later entry has replaced says so under its title. Those before [3210](3210-standard-names.md) use names that it lists, and a figure marked *derived* is arithmetic.
"The prototypes" were throwaway programs, with no faults, reads or snapshots.

This page lists the decisions that still stand. A † marks an entry that a later one has replaced in part. The other entries here are smaller decisions, measurements and independent reviews. Reports of single bugs are in [bugs](bugs/README.md).

## The goal

- [001](001-the-job-and-the-target.md) Judge every decision by one job: acknowledge checkout writes durably while machines fail.
- [003](003-the-key-model.md) Keys that must change together share a tag.

## A write in one cell

- [002](002-quorums-not-chains.md) Replicate by quorums, and not by chains.
- [004](004-the-log-and-the-store.md)†, [300](300-the-store-again.md) A node has one log and one store, which is fed from buffers.
- [005](005-evaluate-on-the-leader.md), [302](302-where-to-evaluate.md) The leader evaluates, and the log carries the effects.
- [006](006-retry-records.md)†, [3400](3400-retry-records-in-files.md)†, [6500](6500-own-ids-in-sorted-runs.md) Answers are kept for retries, in files of their own.
- [5010](5010-own-request-ids.md)†, [6020](6020-only-watched-time-frees-an-id.md) A caller's own id lasts 12 hours, of time that the nodes have watched.
- [510](510-one-bound-on-an-entry.md), [511](511-limits-for-the-whole-node.md) Every entry and every queue has a bound.
- [3300](3300-paced-rounds.md)†, [6511](6511-pacing-by-need.md) A busy node paces its rounds of replication.
- [3350](3350-one-range-and-one-leader-for-each-copyset.md), [3351](3351-copying-a-large-range-in-pieces.md) There are few, large ranges, which are copied in pieces.
- [7070](7070-a-schedule-of-expiries.md) A leader lists the keys that expire soon.
- [6870](6870-rows-in-a-flat-table.md) Rows stay in Pebble, because a flat table saved too little.
- [610](610-a-client-for-blocking-callers.md) The Go client has a queue for each range.
- [270](270-admission.md), [271](271-keeping-the-neighbors.md), [6871](6871-the-stall-at-200000-writes.md) Load is refused by delay, a cell's own traffic comes first, and spare cores go on reading ahead.
- [8100](8100-a-window-of-rate-times-horizon.md), [8201](8201-a-window-and-a-forecast.md) A node refuses only when doing less would help, and the client only what would be too late. These replace parts of 270 and 610.
- [8200](8200-repeats-and-hand-offs.md), [8202](8202-frames-for-many-leaders.md), [8300](8300-ticks-that-follow-the-usual-round.md) A repeat costs the loop little, and frames and ticks grow with the delay that is there anyway.
- [420](420-the-order-of-a-redis-pipeline.md) A Redis pipeline keeps its order.

## Failures in one cell

- [007](007-beats-and-elections.md)†, [630](630-one-election-and-named-successors.md), [631](631-a-timeout-that-adapts.md) Nodes exchange heartbeats, leaders name successors, and the timeout adapts.
- [040](040-the-steward-and-the-map.md), [042](042-copysets-and-balance.md)†, [6860](6860-leaders-go-by-all-their-work.md) One controller places replicas in copysets, and leaders by all their work.
- [8301](8301-anchors.md), [8302](8302-leaders-go-by-their-loops-time.md) Hot tags and receivers keep their leaders, and others go by their loops' time.
- [6862](6862-several-nodes-on-a-machine.md) A large machine runs several nodes, which count as one where they fail together.
- [041](041-slow-is-not-dead.md), [620](620-sick-nodes.md), [6831](6831-leaders-that-kept-moving.md) Slow is not dead, and a sick node only stops leading, unless machines fall sick by turns.
- [008](008-a-restart-is-not-trusted.md) A restarted replica does not vote until its disk is shown to be current.
- [5361](5361-a-planned-restart-beside-a-dead-node.md), [5362](5362-a-power-cut-that-one-voter-does-not-survive.md), [6341](6341-a-standing-word.md) A planned stop, a vouch or a standing word ends that wait.
- [8010](8010-a-standing-word-beside-other-faults.md) A standing word also covers a hung disk, a dark rack and a dead standby.
- [9400](9400-a-lossy-link-under-load.md) On a lossy link, frames go in parts that are repeated singly.
- [9500](9500-a-bound-on-the-delete-log.md), [9501](9501-a-bound-on-stored-answers.md) The delete log and stored answers have bounds.
- [3020](3020-only-an-operator-chooses-a-learners-copy.md), [3021](3021-a-checkpoint-before-a-trust-erases-a-replica.md) Only an operator chooses between copies, and the loser is saved.
- [551](551-a-full-disk.md) A node stays up on a full disk.
- [540](540-a-time-that-a-majority-agrees-on.md)†, [6021](6021-doubt-time-that-nobody-watched.md)†, [6210](6210-no-key-expires-by-an-unchecked-time.md), [6820](6820-doubt-is-shared-and-holds-outlast-it.md) Dates go by a time that a majority agrees on, and large steps are doubted.

## Between cells

- [100](100-streams.md)† A standby pulls, and always holds a prefix.
- [101](101-leases-and-roles.md), [530](530-leases-without-the-metadata-range.md) The directory or the standby can renew a home's lease.
- [110](110-the-directory.md)†, [520](520-a-directory-of-nine.md) The directory follows rules, and has nine nodes.
- [102](102-agents-as-coroutines.md) Long protocols are coroutines, so that they can be simulated.
- [111](111-stating-the-loss.md)†, [521](521-the-record-of-a-failover.md) A failover states its loss first, and records it.
- [3632](3632-a-standing-order-to-fail-over.md)†, [6770](6770-the-standing-order-at-the-peak.md) An operator can order a failover in advance.
- [6300](6300-the-keepers-log.md), [6310](6310-keepers-in-the-directory.md), [6720](6720-keepers-by-default.md) A keeper's log lets waiting writes outlast a standby.
- [7000](7000-a-lost-cell-at-the-peak.md) While the only third cell is lost, that log goes beside the standby.
- [3450](3450-a-backfill-by-the-standbys-own-leaders.md), [3451](3451-nodes-of-the-home-watch-quiet-ranges.md), [3452](3452-workers-carry-a-large-span.md) Many nodes carry a backfill or a large stream.
- [8400](8400-streams-with-speed-to-spare.md) A busy stream is divided early, and keeps its workers.
- [8501](8501-where-a-shard-begins.md), [8502](8502-what-a-failover-left.md) A shard's inherited loss is fixed as it begins, and one function says what a failover left.
- [3501](3501-the-map-as-changes.md), [3502](3502-tables-that-share-ranges.md) The fleet's map travels as changes, and small tables share ranges.
- [580](580-one-cut-link.md), [6331](6331-round-a-cut-between-cells.md) Traffic goes round a cut link.

## Restores and salvage

- [3000](3000-what-has-lost-its-memory-waits.md), [3070](3070-a-home-that-is-behind-stays-closed.md) What may have lost its memory waits, and a home that is behind stays closed.
- [3090](3090-whom-a-cold-directory-waits-for.md), [3091](3091-two-cells-store-a-fence-and-a-new-cell.md) A restarted directory waits for every cell, and two cells store each decision.
- [5300](5300-a-restored-home-with-no-follower-to-ask.md) The directory keeps marks of each range's last write.
- [6030](6030-a-standby-that-may-have-gone-back.md) A standby that may have gone back makes the loss unknown.
- [6031](6031-a-copy-is-freed-only-on-proof.md), [6840](6840-forget-asks-the-home.md) A copy is freed only on proof, which its span's home gives anew.
- [8503](8503-a-restored-cell-is-closed-as-a-whole.md) A restored cell is closed as a whole.
- [8600](8600-a-run-of-a-restore-has-a-number.md), [8601](8601-backups-that-overlap-at-one-path.md) Each run of a restore has a number, and backups may overlap.
- [9200](9200-no-deletes-while-a-restore-loads.md) A table takes no delete while it is restored.
- [6010](6010-a-log-of-deletes.md) A log of deletes keeps a salvage complete.
- [440](440-a-cut-for-backups.md), [4210](4210-backups-to-a-bucket.md) A backup is one cut, which the nodes upload.
- [6810](6810-back-to-a-moment.md) An increment reads the feeds past such a cut, so a restore can stop at any moment.

## Carts and the feed

- [3150](3150-a-whole-cart-in-one-cell.md) Stock is held in escrow, so a cart is one local transaction.
- [3631](3631-reopening-a-shard-by-itself.md), [4341](4341-a-restarted-shard-never-opens-by-itself.md) A shard reopens by replaying its dropped carts, and never by a guess.
- [6320](6320-durable-inventories.md) A durable inventory waits for a second cell.
- [6800](6800-an-order-changes.md), [6801](6801-listing-and-importing.md) An archived order returns to its shard to change, and a listing gives each cart once.
- [7011](7011-an-import-beside-checkout.md) An import of stock slows down while carts are sold.
- [6330](6330-a-table-for-each-cell.md) A table can have a part in each cell.
- [4040](4040-a-change-feed-in-hidden-rows.md) A change feed is hidden rows in the same log.

## Jobs

- [200](200-a-job-and-its-home.md), [201](201-thirty-seconds.md) A job has a home, and a lost task runs again within 30 s.
- [220](220-killing-a-whole-task.md), [221](221-starting-at-most-once.md) Supervisors kill a whole task, and a lease starts at most once.
- [230](230-fencing-a-frozen-task.md) Permits keep a frozen task from writing.
- [3110](3110-a-job-shard-waits-after-a-cold-start.md) Jobs wait after a cold start.
- [231](231-loans-as-shares.md) A loan gives each cell a share.
- [6600](6600-preemption.md)†, [6601](6601-teams.md)†, [6750](6750-a-quota-holds-across-a-cut.md) Preemption, and quotas that hold across a cut.
- [4230](4230-images-and-secrets.md) Tasks can run in images, and get secrets.
- [6842](6842-jobs-still-have-no-keepers.md) Jobs have no keepers, because a trial with them lost a job.
- [9300](9300-a-release-is-the-whole-spec.md), [9301](9301-jobs-that-wait.md), [9303](9303-preempting-for-quota.md), [9304](9304-one-home-for-a-names-spellings.md) A release is the whole spec, waiting jobs cost little, tasks yield for quota, and a name has one home.

## Security and upgrades

- [400](400-where-the-key-lives.md)†, [401](401-a-keyring-without-a-quorum.md) Only signers have the authority's key, and tokens need no quorum.
- [8002](8002-a-new-fleet-starts-at-the-newest-protocol.md) A new fleet starts at the newest protocol.
- [550](550-what-a-tasks-token-may-do.md) A task's token has no more rights than its submitter.
- [3040](3040-what-a-release-stored-opens-in-every-later-version.md), [4200](4200-rolling-upgrades.md), [6881](6881-format-numbers-and-the-drill-of-upgrades.md) Stored data always opens, upgrades roll, and one list pins every format's number.

## Testing and measuring

- [050](050-a-seeded-simulation.md), [140](140-simulating-a-fleet.md) The real code runs in a seeded simulation.
- [060](060-a-record-that-can-be-checked.md), [150](150-checking-a-store-that-may-lose-writes.md) Drills record what clients saw, and check it.
- [3093](3093-a-model-of-restarts-and-restores.md), [5400](5400-random-steps-of-recovery.md) A model and a random search try sequences of recovery.
- [6400](6400-the-outside-checker-joins-the-project.md), [7120](7120-the-last-checks-of-this-release.md) An outside checker uses only the public interfaces.
- [840](840-marking-known-bugs.md) An open bug has a test that is expected to fail.
- [020](020-an-open-loop-that-checks-itself.md), [022](022-the-peers.md) The benchmark is an open loop that checks its answers, and the peers get their best shot.
- [6760](6760-the-festival-at-full-rate.md), [7051](7051-the-festival-once-more.md), [7052](7052-the-festival-to-scale-with-1000-tables.md) The festival at full rate and on 1,026 nodes, and what gave way.
- [8000](8000-where-the-time-went.md), [8001](8001-where-the-time-goes-now.md) Where the festival's time went, and where it goes now.
- [9250](9250-the-state-of-every-known-defect.md), [9106](9106-what-no-failover-or-salvage-can-know.md), [9305](9305-what-is-left-of-the-known-defects-of-jobs.md) Which known defects are fixed, proved to have no fix, or open.
- [7060](7060-the-figures-of-this-release.md), [7071](7071-whole-tables-at-two-sizes.md) This release's figures, beside their targets.
- [6850](6850-a-manual-that-people-finish.md), [6880](6880-a-console-for-the-peak.md) The manual is short, and the console's script is type-checked.
- [6900](6900-designs-that-lost-and-are-kept-in-the-history.md) Designs that lost are kept in the history.
