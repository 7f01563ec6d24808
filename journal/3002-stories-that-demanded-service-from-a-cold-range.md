# Stories that demanded service from a cold range

[3000](3000-what-has-lost-its-memory-waits.md) makes a cold range refuse until it is confirmed. Fourteen stories of tables in `internal/lab/sim` required the opposite: a restored or restarted home, cut off,
had to acknowledge a write, and a salvage had to list it later. Each keeps its scene, and now requires that a read, a put and a delete are each refused for 10 s (`mustStayClosed`), and that none took effect.
That is stricter about answers. Where a story also checked a salvage, that check stays wherever the new rules can still reach it.

All names begin with `TestStory`.

| Was | Is | What changed, and why |
| --- | --- | --- |
| `AHomeRestoredToWhenItHadNoStandbyKeepsOrListsTheWritesOfBothHistories` | `AHomeRestoredToWhenItHadNoStandbyBeginsNoSecondHistory` | The restored home refuses. If the span stayed, it refuses with every link up too, until it is adopted. Every acknowledged order is still kept or listed. |
| `AHomeWithNoStandbyKeepsTombstonesOnlyUntilItReachesTheDirectory` | `AHomeWithNoStandbyIsClosedOnlyFromAPowerCutUntilItReachesTheDirectory` | It still serves, cut off, after one node restarts. After a power cut it refuses, and keeps a stored tombstone until it reopens. No delete leaves a row. |
| `ASalvageListsJustTheDeletesOfAHomeRestoredToWhenItHadNoStandby` | `AHomeRestoredToWhenItHadNoStandbyTakesNoDeletes` and `ASalvageListsJustTheTombstonesThatARestoredHomeHadStored` | The first has all three cases, and requires refusal, no listed delete and unchanged rows at the new home. The second restores disks that already have tombstones, as folder format 6 could leave them, and requires the old exact list. Its tombstones are older than the cut-off, so it needs no case for clocks. |
| `ASalvageListsNoFalseDeleteAfterAHomeWentBackToHavingNoStandby` | The same name | The home refuses, is adopted, and only then writes its new key. Both checks of the salvage are unchanged. |
| `ASalvageListsTheDeletesOfAHomeTrustedBackToWhenItHadNoStandby` | `AHomeTrustedBackToWhenItHadNoStandbyAnswersNothing` | The trusted survivor refuses, and no delete is listed. |
| `ASalvageListsWhatARestoredHomeSentOnlyToAFormerStandby` | `ARestoredHomeSendsNothingToAFormerStandby` | It refuses beside the former standby. The real standby keeps the later order, and nothing that was refused is listed. |
| `ASalvageListsWhatARestoredHomeWroteBeforeItLearnedOfItsStandby` | `ARestoredHomeWritesNothingBeforeOrAfterItLearnsOfItsStandby` | It refuses before it reaches the directory, afterwards, and after the failover. The salvage is empty. The earlier case reaches the directory 10 s after the restore, because no acknowledged write marks that moment any more. |
| `ASalvageListsWhatARestoredHomeWroteWithItsClocksBehindTheCutoff` | `ARestoredHomeWritesNothingWithItsClocksBehindTheCutoff` | The same, with the clocks 10 minutes back. |
| `ASalvageOfAHealthyHomeListsJustWhatWasDropped` | The same name | Only the past "tombstones" changed. It stores one before the power cut, since no delete makes one. The checks are unchanged. |
| `AStandbyIsSetAsideIfOneOfItsRangesWentBackWithItsMetadataRange` | `AStandbysRangeThatWentBackWithItsMetadataRangeAnswersNothing` | The range refuses, cut off and reconnected, so it has no write to set aside. A failover to that copy is refused without `--accept-unknown-loss`, and the home keeps its order. |
| `AnUnconfirmedHomeTakesDeletesOnNearlyFullDisks` | `AColdHomeReopensOnNearlyFullDisks` | It refuses while cut off, reopens on the same disks, and a delete then frees the whole row. A new case has exhausted disks. |
| `TombstonesThatABackfillHasCopiedAreFreed` | `StoredTombstonesAreFreedAtBothEndsOfABackfill` | The tombstones are stored before the power cut. The checks are unchanged. |
| `CellsServeWithoutTheDirectory` | The same name | Each of the three cells restarts in turn, and every span must serve. Two that restart together must refuse, and serve within 4 s of the directory's return. That is a double fault of P20. |
| `RangesServeWithoutTheMetadataRange` | The same name | The case "in turn" is unchanged. "together" faked the answer of a dead metadata range. It now follows in the same run, and requires a leader that refuses, and service once the fleet is healed. |

The first trial had already changed the stories in `restoredpair_test.go` in the same way, and taken the marks off review-2520 and review-2920.
It had also deleted `eval/tombstones_test.go`, two of whose tests cover code that remains. That file is back. Its test of a tombstone that was kept until a follower's first pull now requires that it is kept until the range reopens, which comes later than the comparison.

`TestStoryACellServesAgainAfterAPowerCut` of that trial watched one span, and became `TestStoryEverySpanTakesWritesSoonAfterAPowerCut`.
