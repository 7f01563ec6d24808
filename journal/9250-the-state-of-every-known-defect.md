# The state of every known loss, wrong answer and security hole

An independent reading of a70e083e listed all that its documents and this journal admitted. This is each such row on today's code, and a second reading of each row that rests on a proof.
The rows were read against the code and the journal. No proof was tried by experiment.

## Lost data

| Id | What | State |
| --- | --- | --- |
| known-1 | A restored moment lacks archived orders | **Fixed,** [8612](bugs/8612-a-moment-lacks-archived-orders.md). `TestNoVersionHasAnArchivedCartInNeitherPlace` |
| known-2 | Keys expire early | **Proof** for a start ahead. **Open** for a cell of a fleet whose clocks are slewed, or under a minute behind: [6210](6210-no-key-expires-by-an-unchecked-time.md) names a design, and none was built. |
| known-3 | A shard that was made plain opens without its orders | **Open** in three or more cells: [9106](9106-what-no-failover-or-salvage-can-know.md) |
| known-4 | Every copy goes back, with no mark | **Proof** |
| review-935 | A majority that was given up serves | **Proof** |
| known-5 | An unverified keeper lets units be sold twice | **Fixed,** [8502](bugs/8502-an-old-keeper-let-stock-be-sold-twice.md). `TestEveryReaderAgreesOnWhatAFailoverLeft` |
| known-6 | A cancel that did not wait is dropped by `--accept-loss` | **Proof** |
| known-7 | A failover keeps an order and drops its stock's change, in another tag | **Open.** It needs another design, which nobody has tried: [9106](9106-what-no-failover-or-salvage-can-know.md). Inventories are the way round it. |
| known-8 | A vouch for a log that is damaged at its end; a snapshot of memory | **Proof** for both, the first below |
| known-9 | A salvage after an overflow lacks overwritten values | **Open** until overwrites exceed the disk: [9106](9106-what-no-failover-or-salvage-can-know.md). The list says that it is partial. |
| known-10 | Later disks erase writes | **Fixed** once the restore is noticed, [8503](bugs/8503-later-disks-erased-a-write.md). `TestStoryARestoredCellClosesTheSpansThatLackNothing`. Before that, a **failed attempt** and a proof, [9104](bugs/9104-corners-that-earlier-fixes-left.md), marked as shown-19. |
| known-11 | A dropped table's last writes are in no backup | **Open,** and needs a feature: the drop would have to keep the feed, where it promises to free the space. Such a moment is refused, and never answered wrongly. |
| known-12 | A crash spoils an export that is copied in place | **Fixed** as far as a file system allows, [9251](bugs/9251-two-small-known-defects.md) |

## Wrong answers

| Id | What | State |
| --- | --- | --- |
| salvage-7100, salvage-7101 | The salvage of an unfinished copy | **Fixed,** [9100](bugs/9100-an-unfinished-copy-keeps-a-delete-log.md), which names the tests |
| records-19 | A task runs twice after both copies of its job are restored | **Open** for a cell that can reach the home: [9305](9305-what-is-left-of-the-known-defects-of-jobs.md) |
| known-13 | A task outlives its lease on a frozen machine | **Proof:** it is known-14 for tasks. The store refuses its writes. |
| known-14 | Frozen machines serve on dead leases | **Proof** |
| known-15 | A Redis library repeats an `INCR` | **Proof,** [5748](5748-suspected-losses-that-were-run.md): the bytes are those of a client that means both. |
| known-16 | A resumed restore brings back deleted keys | **Fixed,** [9200](9200-no-deletes-while-a-restore-loads.md). `TestNoRunOfARestoreBringsBackADeletedKey` |
| known-17 | A salvage beside a new home on old disks | **Fixed,** [8504](bugs/8504-a-sure-salvage-beside-a-restored-home.md). `TestASalvageIsSureOnlyIfTheNewHomeShowsThatItHasNotGoneBack` |
| known-18 | An `uncertain` salvage lists kept writes | **Open,** with a failed attempt: [9106](9106-what-no-failover-or-salvage-can-know.md) |
| known-19 | Two clients' writes are reordered within their clocks' error | **Proof,** below |
| known-20 | Remote reads go backward | **Proof** |
| known-21 | A cell that starts ahead spoils ids and holds | **Fixed,** [9208](bugs/9208-a-wrong-clock-dated-carts.md). `TestACartIsNotDatedByANodesOwnClock` |
| known-22 | A task succeeded with no report, once | **Failed attempt,** [573](bugs/573-a-success-that-nobody-saw.md). No test can show it. |
| known-23 | A restore has a dropped write | **Fixed,** [8613](bugs/8613-a-restore-has-writes-that-it-should-lack.md). `TestACopyThatAFailoverMayHaveCutIntoIsRefusedOnceALaterBackupShowsThat` |
| known-24 | A gRPC add with no amount adds 0 | **Proof** |
| known-25 | A known outcome is called unknown | **Fixed** for a repair, [9251](bugs/9251-two-small-known-defects.md). **Open** for an import that skips an item, and for neighbors of a restored shared table. Unknown is true of any outcome, so nobody is misled. |
| known-26 | A quota is passed in a scheduler's first 5 s | **Fixed.** `TestAQuotaHoldsThoughTheOnlyCellThatHearsBothBiddersGetsANewScheduler` |
| known-27 | `job list` lacks a dead cell's jobs, and DNS is up to 3 s old | **Open** for the list, which names the silent cell, and a **proof** for DNS: [9305](9305-what-is-left-of-the-known-defects-of-jobs.md) |

## Security

| Id | What | State |
| --- | --- | --- |
| known-47 | The role `backup` sends a PUT anywhere | **Fixed,** [8700](bugs/8700-the-role-backup-chose-dates-and-addresses.md). `TestANodeUploadsOnlyToStorageThatAnAdminChose` |
| known-48 | A node has the whole fleet, and disks are not encrypted | **Open,** and needs features |
| known-49 | A node that is cut off accepts a revoked token | **Proof** for a cut, and otherwise **open:** [9305](9305-what-is-left-of-the-known-defects-of-jobs.md) |
| known-50 | A revoked admin comes back | **Fixed,** [9205](bugs/9205-a-revoked-admin-came-back.md). `TestNeitherOfTwoAdminsWhoRevokeEachOtherAcrossACutComesBack` |
| known-51 | A chosen name passes for a cart's owner | **Fixed,** [9203](bugs/9203-a-chosen-name-passed-for-a-carts-owner.md). `TestANameThatFitsAnothersCartIDCannotUseTheCart` |
| known-52 | Tasks of one user read each other's tokens | **Open** where the system has user namespaces: [9305](9305-what-is-left-of-the-known-defects-of-jobs.md) |
| known-53 | A removed node fools clients | **Proof,** below |
| known-54 | A relay reads an excluded region's keys | **Fixed,** [9204](bugs/9204-a-relay-read-what-its-region-may-not-hold.md). `TestCommandsGoThroughAThirdCellWhileTwoCellsAreCutApart` |
| known-55 | Defaults give too much | **Fixed** for the checkout pool, [8707](bugs/8707-tokens-did-more-than-their-roles-say.md). An admin's job has no more than its submitter, and another default would stop every such job that lists no `tables`. A filter of system calls is a feature. |
| known-56 | Floods, hidden use of a disk, a missing event | **Open,** with partial attempts. The manual lists each among its limits. |

## The second reading

Later independent readings accepted less than this one does of known-3, 9, 18, 49 and 52 and records-19. The tables above follow those.

Each of these shows two runs that look the same to some party, and a promise that makes it act in the first.

| Row | Does it hold? |
| --- | --- |
| known-2, a start ahead ([6210](6210-no-key-expires-by-an-unchecked-time.md)) | **Yes.** A day's outage and a day's error leave the same disks and clocks. It covers a majority that starts beside a cut-off survivor too, since that may be dead. It does not cover slewing in a fleet, where other cells know better. |
| known-3 ([6840](6840-forget-asks-the-home.md)) | **Yes.** The change must work when no second cell answers, and the two parties that stored it are then both gone. |
| known-4 ([3000](3000-what-has-lost-its-memory-waits.md)) | **Yes,** given that a power cut needs no operator. |
| review-935 ([935](bugs/935-a-majority-that-was-given-up-serves-again.md)) | **Yes,** for a lone cell and for a span with no standby. |
| known-8, memory ([6340](6340-a-crash-on-the-same-boot.md)) | **Yes.** A resumed snapshot is a pause to that process, and a paused voter must count again. |
| records-19 ([5748](5748-suspected-losses-that-were-run.md)) | **Yes.** P13 has the home start tasks beside a dead cell, and P20 lets a cut-off cell keep its own. |
| known-14 | **Yes,** while a home answers under a lease with no round trip. Nothing on those machines has seen time pass. |
| known-20 ([6212](6212-the-other-suspected-wrong-answers.md)) | **Yes.** Each answer states its true lag, which for a dropped table reaches back before the drop. |
| known-24 | **Yes.** A `sint64` of 0 is not sent, and released programs may add 0. |
| known-49 | **Yes** for a cut, and for a start at which nobody answers, which looks like one. A clock that is behind adds only tokens that have expired by a time which that node cannot know. |
| known-13 and known-52 ([9305](9305-what-is-left-of-the-known-defects-of-jobs.md)) | **Yes** for a frozen machine. For a node without root it shows that no fix works on every system, and not that none works on most. |
| known-27, DNS (the same) | **Only in part.** No answer can be current, but that does not make 3 s the least. |
| known-6 ([9106](9106-what-no-failover-or-salvage-can-know.md)) | **Yes.** Only the lost cell had the cancel, and a plain inventory must cancel while its standby is down. |
| known-7 (the same) | **It is no proof,** and says so. |
| known-9 (the same) | **Yes,** beyond the disk's size. Below that it is a choice of the backlog's limit. |
| known-18 (the same) | **Yes,** for a key that the home has since overwritten, unless every version is kept. |
| shown-19's corner ([9104](bugs/9104-corners-that-earlier-fixes-left.md)) | **Yes.** With the directory down and no standby, nobody who answers has stored anything since the copy. |
| api-1's corner (the same) | **Yes** for the feed's contents. To end those cursors is possible, so to keep them is a choice. |
| records-6 ([5362](5362-a-power-cut-that-one-voter-does-not-survive.md)) | **Yes,** without a standing word. |
| records-12 ([6341](6341-a-standing-word.md)) | **Only without a standing word.** The word denies the restore that the proof needs, and that case is now fixed: `TestStoryAStandingWordOpensAHomeThatRestartedWhileItsStandbyIsDown`. |
| known-35 ([6030](6030-a-standby-that-may-have-gone-back.md)) | **Only without a standing word,** for the same reason. Under one, a cold standby is known not to be old, and the failover could go ahead. **Open.** |
| known-34 ([6703](6703-an-independent-test-of-clocks-and-restores.md)) | **Yes.** A right cell that starts behind wrong ones sees the same, and so does a lone cell whose clocks step. |
| suspects-10 ([1024](bugs/1024-the-directory-dies-in-mid-move.md)) | **Yes,** with its review's reading of "favors". |
| review-1185 ([3133](bugs/3133-dating-commands-on-a-full-socket.md)) | **Yes.** The bytes are the same, and one of the two senders will repeat them. |

## Proofs that are new here

Nobody else has read these yet.

- **known-8, a log's end.** A last batch that fails its checksum was either torn before its sync, or damaged after it. Only a later sync could say which, and then that one is the last. So the peers must say, and a vouch is the choice to go on without them.
- **known-19.** Two writes that share no client and no range exchange no message. Only their ranges' clocks can order them, unless each write waits out the error between those.
- **known-53.** A client whose only contact is the removed node sees what it would see if that node were still a member, and cut off from the signers. A member must serve then, until its certificate ends. `--cert-lifetime` sets that time.

## The searches that mix features

Each bug was put back into today's code, as `internal/lab/mutants/mixed.go` has it. The searches themselves do not build on a70e083e.

| Bug | Search | First seed that finds it |
| --- | --- | --- |
| ops-7 | `TestHastyGrowthSeeds` | 13 |
| ops-3 | `TestSeedsOfRestoresThatArePausedKilledAndRepeated` | 13 |
| shown-6 | The same, which now deletes keys between its runs | 16 |
| api-1 | `TestTenantSeeds` | 7 |
| api-7 | `TestSeeds` of `inventorysim` | 7, as a hold that was written and then called refused |
| tasks-15 | `TestCommandsDuringMovesRunNoTaskTwice` | 0, and 3 of the first 16 |
