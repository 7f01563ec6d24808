# A check of the promises after the third set of fixes

An independent review repeated [the last check](1210-a-check-of-the-promises-after-the-second-fixes.md). It recorded what clients sent and got back while real node processes failed under load,
and checked each record against the promises as they stood at 9fe74d7. It tested commit **b330165**, and says nothing of later commits except where it names one.
Each scene was played once on a fresh seed, three at a time on 8 cores. An odd seed has TLS. The 33 scenes and their checks were unchanged.

| | Broken | Unsure | ok |
| --- | --- | --- | --- |
| The 33 scenes at 9fe74d7 | 19 | 0 | 14 |
| The same 33 at 25c3911 | 0 | 0 | 33 |
| The same 33 at b330165 | 0 | 0 | 33 |
| Seven further scenes at b330165 | 0 | 0 | 7 |
| 10 of those 40 again at 9e4d5bd | 0 | 0 | 10 |

The 33 records hold 5.5 million calls, 240 faults, 15 failovers and 5 restored backups. The self-test planted a fault for each of the 54 checks, and each noticed it.
At b330165 no recorder waited more than 13 s in all for a core.

## What it found

- **[review-1410](bugs/1410-status-advised-a-trust-with-no-copy-left.md).** Two trial runs left no copy of a range in its cell. Status then advised `node trust` for ever, and the command exited 0 and changed nothing.
  That fault is beyond the assumptions, and no answer was wrong. The advice has been corrected. No later run lost every copy, so that fix was not seen with real processes, and such a range still does not serve again.
- The trial runs also showed review-1252, review-1271 and review-1194 with real processes. The same scenes pass after their fixes.
- In *home-restored-clocks*, the salvage listed five keys under `maybe_deleted`, although that load deletes nothing. [The documents](../docs/concepts/cells.md#when-a-cell-restarts) allow that. No check reads that list.
- While a restored home was cut off, a salvage with `--timeout 5s` ended in `unreachable`, with exit code 3. It gave no false list.

## The 33 scenes at b330165

All were ok.

| Scene | Seed | Calls | Faults | Failovers |
| --- | --- | --- | --- | --- |
| backlog | 735906138 | 184,243 | 5 | 1 |
| backups | 107027277 | 93,603 | 2 | 0 |
| calm | 980988549 | 178,768 | 11 | 0 |
| cell-chaos | 580659951 | 268,942 | 28 | 0 |
| chaos | 51384133 | 272,761 | 23 | 3 |
| clocks | 8197563 | 217,023 | 22 | 1 |
| command-dies | 276275826 | 126,648 | 7 | 2 |
| cut-link | 212111249 | 201,717 | 4 | 0 |
| damage | 877935179 | 164,652 | 9 | 0 |
| directory | 298647088 | 209,184 | 5 | 1 |
| failover | 860074284 | 251,124 | 5 | 1 |
| former-members | 149087428 | 112,847 | 6 | 0 |
| full-and-cut | 75145903 | 240,064 | 4 | 0 |
| full-disks | 904929531 | 321,204 | 6 | 0 |
| full-drain | 57486295 | 252,089 | 2 | 0 |
| hung-leader | 158904698 | 100,790 | 3 | 0 |
| lag-limit | 900676344 | 187,555 | 3 | 0 |
| loans | 232382363 | 89,111 | 4 | 0 |
| metadata | 76547042 | 124,397 | 2 | 0 |
| minority | 609068732 | 317,369 | 10 | 0 |
| new-table | 838595545 | 284,194 | 2 | 0 |
| old-disks | 877255100 | 144,562 | 15 | 0 |
| pauses | 789268125 | 230,140 | 8 | 0 |
| power | 846668709 | 127,002 | 18 | 0 |
| power-failover | 930404339 | 100,662 | 4 | 1 |
| races | 455679447 | 124,453 | 7 | 4 |
| rebuild | 853016023 | 116,700 | 1 | 0 |
| replaced | 438729794 | 69,613 | 4 | 0 |
| replaced-hung | 758233468 | 33,284 | 3 | 0 |
| slow-disk | 361175158 | 34,925 | 2 | 0 |
| stampede | 508438572 | 179,834 | 1 | 1 |
| task-disks | 651797839 | 70,057 | 7 | 0 |
| tasks | 688035910 | 84,156 | 7 | 0 |

## The seven further scenes

A cell that goes back may lose writes, so six of these put a second load on that cell, with checks of its own. What was acknowledged before the old disks were saved, or sent after they were put back, must be kept and never read stale.
Each salvage that exits 0 must list every lost write that the standby had confirmed, and no delete. The self-test does not cover those checks, but the trial runs below show `salvage`, `lost` and `unreadable` failing.

- **home-restored.** All of a home's disks go back, and its standby is salvaged at once and then again and again, the second time with `--forget`. This restores the immediate salvage that the last check had dropped.
- **home-restored-cut.** The same, but the home starts cut off from its standby, and then from everything.
- **home-restored-clocks.** The home's clocks go back with its disks, and it restarts again before it reaches its standby.
- **trust-split.** In a cell that stands alone, one disk of a range goes back to before a split, and the other two are wiped. Each node that waits is trusted, at first behind a cut. The usual load begins afterwards.
- **trust-split-apart.** The same, but the part that split off keeps one good disk, whose writes must survive.
- **trust-split-fleet.** As *trust-split*, in a fleet, where the range has a standby.
- **directory-trust** was written again from [its description](bugs/860-a-check-of-the-promises-after-the-first-fixes.md#the-six-new-scenes). It has never been seen to fail in this form.

All were ok at b330165. The calls are those of the usual load.

| Scene | Seed | Calls | Faults | Failovers |
| --- | --- | --- | --- | --- |
| directory-trust | 697704976 | 107,177 | 6 | 1 |
| home-restored | 472690404 | 54,546 | 6 | 0 |
| home-restored-clocks | 227207339 | 59,957 | 6 | 0 |
| home-restored-cut | 434208351 | 66,533 | 8 | 0 |
| trust-split | 932541676 | 35,154 | 5 | 0 |
| trust-split-apart | 271344344 | 35,148 | 5 | 0 |
| trust-split-fleet | 927012166 | 87,470 | 5 | 0 |

## Scenes played again at 9e4d5bd

All were ok, on fresh seeds.

| Scene | Seed | Calls | Faults | Failovers |
| --- | --- | --- | --- | --- |
| backlog | 159913228 | 230,991 | 5 | 1 |
| chaos | 12904669 | 224,843 | 25 | 1 |
| failover | 25069214 | 232,655 | 5 | 1 |
| home-restored | 442479522 | 53,109 | 6 | 0 |
| lag-limit | 986763197 | 189,852 | 3 | 0 |
| old-disks | 265819010 | 138,563 | 15 | 0 |
| races | 1048542180 | 132,264 | 5 | 5 |
| tasks | 127951956 | 84,109 | 7 | 0 |
| trust-split | 926134342 | 34,400 | 5 | 0 |
| trust-split-apart | 649982674 | 34,248 | 5 | 0 |

## Trial runs

These were played while the further scenes were written, on 2 busy cores except for the last two.

| Scene | Commit | Seed | Verdict | Why |
| --- | --- | --- | --- | --- |
| trust-split, first draft | b9faf14 | 375437871 | **Broken**: `recovers` | The scene waited in vain for splits. A range does not split while one of its nodes is down. |
| trust-split, second draft | b9faf14 | 110076244 | **Broken**: `recovers` | The same wait failed, because too little had been flushed to count toward a range's size. |
| trust-split, third draft | b9faf14 | 227339855 | **Broken**: `doors`, `false-alarm`, `recovers`, `serves`, `unreadable` | Replicas moved off the saved disk's node and back, so no copy of some ranges was left: review-1410. Other ranges showed review-1194. |
| home-restored | b9faf14 | 1017369979 | **Broken**: `salvage` | review-1252: 15 salvages were incomplete. |
| trust-split-apart | b9faf14 | 1021589145 | **Broken**: `lost`, `recovers` | review-1271: 163 writes were lost although a disk had them. review-1194. |
| trust-split | b9faf14 | 701669772 | **Broken**: `recovers` | review-1194. |
| trust-split-fleet | b9faf14 | 342905111 | Stopped | The scene had chosen a standby's range, and made no fault. |
| home-restored-cut | b9faf14 | 264579275 | **Broken**: `salvage` | review-1252. |
| home-restored-clocks | b9faf14 | 948554190 | **Broken**: `salvage` | Its only salvage timed out after 5 s, on a starved machine. So this scene has not been seen to catch review-1223. |
| directory-trust | b9faf14 | 650710275 | Unsure: `timeout` | The machine was starved, and was again in the replay. |
| trust-split-apart | 6a4a501 | 1021589145 | ok | |
| home-restored-cut | 6a4a501 | 109276719 | ok | |
| trust-split-fleet | 6a4a501 | 25436565 | **Broken**: `false-alarm`, `recovers`, `unreadable` | review-1410, as below. |

In that last run, one replica of the left part moved before the disks were lost. That part had a majority again, and its snapshot replaced the old replica, which held the cell's only copy of the right part.
The stream from that cell stayed broken until the scene ended, so writes that waited for the standby were not answered. The scene was not changed afterwards, and **its pass at b330165 is a different order of events, and no evidence about this one.**
Both failures of `false-alarm` were of true reports: that check takes a wipe to have ended with the attempt to heal.

Two changes after failed trials made the scenes easier. The scenes with a split now split one range only, so that each key normally keeps a copy.
And a salvage after the fleet has settled now has 30 s in place of 5 s. The immediate ones still have 5 s.

A second review read both changes, without playing the scenes, and found that the scenes had been wrong: no promise gives a salvage 5 s (its default is 10 minutes, and the checks of its list are unchanged),
and none says that a range recovers once every copy is gone. But the new split scenes are narrower, since they no longer have a disk that missed several splits, or parts that moved off it.
Nor does this verdict clear the last *trust-split-fleet* trial, which came after the change to one split: there the product itself replaced the cell's only copy of a part, after a fault beyond the assumptions, and only the advice was corrected.

## The simulations

`scripts/soak --only simulations` ran 946 new seeds at b9faf14, from 189344191698, and 627 at 6a4a501, from 396042846474. None failed.

## What was not played

Six of the last check's further scenes were not played, since their code was lost: *deep-queue*, *given-up*, *replaced-reboots*, *standby-restored*, *standby-trust* and *task-copied-disk*.
Nor were the reproductions of the original bugs, or the simulations at b330165 or later. The check does not measure speed or memory, and has no real queues on a link.

## Scenes played again at de5ab13

Nine scenes were played once more, to cover the later changes to leadership on slow disks, to streams and to trusts. All were ok: *hung-leader* (seed 880282604), *slow-disk* (981687646),
*backlog* (1058772605), *trust-split-apart* (336810940), *trust-split-fleet* (664949289), *directory* (580407064), *minority* (326781487), *cut-link* (179931656) and *metadata* (263310313).
The fixes of review-1414, 1415, 1416, 1452 and 1580 came after that.
