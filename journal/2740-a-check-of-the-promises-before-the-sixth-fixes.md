# A check of the promises before the sixth set of fixes

An independent review repeated [the last check](2340-a-check-of-the-promises-after-the-fifth-fixes.md). It recorded what clients sent and got back while real node processes failed under load,
and checked each record against the promises as they stood at 9fe74d7. Every run was of fa08224a, unless another commit is named. An odd seed has TLS.

## What it found

- **[review-2742](bugs/2742-a-restored-home-beside-a-former-standby-loses-writes.md), which is new, and loses data.** A restored home got leases from a former standby, and acknowledged 180 puts to spans that had moved. They were neither kept nor listed.
- **[review-2741](bugs/2741-a-restart-beside-a-lagging-full-disk-stops-reads.md), which is new.** With all disks full, the restart of one node stopped all reads until space was freed.
- **[review-2743](bugs/2743-a-failed-home-beside-its-restored-heir-loses-jobs.md), which is new, and loses jobs.** In the schedule of review-2742, a failed-over cell accepted 8 jobs that the fix of review-2381 does not replay.
- **[review-2744](bugs/2744-a-slow-redis-reader-loses-replies-at-a-planned-stop.md), which is new.** The fix of clients-5 gives a Redis client only 2 s to take its replies.
- **review-2381 and review-2520 showed with real processes.** After their fixes, the same seeds lost none of the restored cell's jobs and no delete.

## The 33 saved scenes

The scenes and their checks were unchanged, and the seeds were fresh. A scene is unsure if only checks that rest on time failed, and only while the recorder itself waited for a core or a disk.
The checker then plays that seed once more, which the tables mark with "again". These 38 runs hold 6.4 million calls, 284 faults, 15 failovers and 4 restored backups.
No check of the data failed. In the end 31 scenes were ok, *pauses* was unsure, and *full-disks* was broken.

The developers played these 14, and the checker's self-test, which noticed all of its 54 planted faults:

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 1001773047 | 148,909 | 5 | 1 | ok |
| calm | 437460797 | 175,753 | 11 | 0 | ok |
| clocks | 406214895 | 193,394 | 23 | 1 | ok |
| cut-link | 533998702 | 203,962 | 4 | 0 | ok |
| directory | 876059837 | 196,733 | 5 | 1 | ok |
| failover | 680380074 | 213,529 | 5 | 1 | ok |
| former-members | 382800954 | 117,605 | 6 | 0 | ok |
| loans | 778275755 | 102,114 | 4 | 0 | ok |
| minority | 105151071 | 261,306 | 10 | 0 | Unsure: `timeout` |
| minority, again | 105151071 | 369,218 | 10 | 0 | ok |
| old-disks | 875519055 | 141,468 | 15 | 0 | ok |
| power-failover | 705455380 | 99,598 | 4 | 1 | ok |
| races | 838072844 | 156,446 | 5 | 5 | ok |
| replaced | 556746538 | 71,505 | 4 | 0 | ok |
| tasks | 352873967 | 84,726 | 7 | 0 | ok |

The review played the other 19, three at a time on 8 cores, which that kept busy:

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backups | 888637714 | 96,434 | 2 | 0 | ok |
| cell-chaos | 275338533 | 260,150 | 24 | 0 | Unsure: `timeout` |
| cell-chaos, again | 275338533 | 305,038 | 31 | 0 | ok |
| chaos | 757014759 | 197,758 | 20 | 2 | ok |
| command-dies | 457178980 | 138,654 | 7 | 2 | ok |
| damage | 441606249 | 165,311 | 9 | 0 | ok |
| full-and-cut | 854550121 | 195,374 | 4 | 0 | ok |
| full-disks | 834081925 | 268,030 | 6 | 0 | **Broken**: `serves` |
| full-drain | 83393437 | 248,733 | 2 | 0 | ok |
| hung-leader | 634248043 | 117,532 | 3 | 0 | ok |
| lag-limit | 789614830 | 160,479 | 3 | 0 | ok |
| metadata | 214110050 | 121,730 | 2 | 0 | ok |
| new-table | 647953574 | 213,092 | 2 | 0 | Unsure: `timeout` |
| new-table, again | 647953574 | 284,409 | 2 | 0 | ok |
| pauses | 1019268227 | 222,525 | 8 | 0 | Unsure: `timeout` |
| pauses, again | 1019268227 | 233,195 | 8 | 0 | Unsure: `timeout` |
| power | 190983265 | 144,983 | 18 | 0 | ok |
| rebuild | 819760413 | 51,051 | 1 | 0 | Unsure: `timeout` |
| rebuild, again | 819760413 | 122,446 | 1 | 0 | ok |
| replaced-hung | 268775296 | 33,383 | 3 | 0 | ok |
| slow-disk | 793723786 | 36,533 | 2 | 0 | ok |
| stampede | 31954678 | 187,384 | 1 | 1 | ok |
| task-disks | 1029171515 | 72,535 | 7 | 0 | ok |

- *full-disks* is review-2741.
- *cell-chaos*, *new-table* and *rebuild* each had one late call, during which the recorder waited for 1.1 to 2.7 s.
- *pauses* has 30 nodes. It had 38 late calls, and then 70. The first four of each run were read, and all came in the first 5 s of the load. Starvation is their likely cause, and not a proven one.
  The replays were not alone as they should be: up to two of the scenes below, and some compiling, shared their cores.

## Further scenes

Two are new. Both use a simple load of orders, and start the recorder only afterwards. A scene that does not reach its fault breaks the check `premise`. The self-test does not cover their own checks.

| Scene | The fault | What it demands |
| --- | --- | --- |
| restored-deletes | A home goes back to a time when some spans had no standby, and takes deletes and puts while it is cut off (review-2520). With an even seed those spans have moved since. | Each is kept or listed, and no other delete is listed. |
| restored-jobs | A home goes back, and reaches only a standby that has been replaced (review-2381). It is offered jobs and orders. | Every accepted job is kept, and every order is kept or listed. |

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| restored-deletes | 310 | 25,590 | 7 | 3 | ok |
| restored-jobs | 568165724 | 18,741 | 8 | 2 | **Broken**: `job-dropped`, `lost` |
| restored-deletes | 310 | 11,453 | 7 | 3 | **Broken**: `premise` |
| restored-deletes | 4182 | 21,459 | 7 | 2 | **Broken**: `lost` |
| restored-deletes | 7731 | 26,848 | 7 | 2 | ok |
| forgotten-home | 951870634 | 17,545 | 14 | 2 | Unsure: `redis-timeout`, `timeout` |

- The two runs of *restored-deletes* with seed 310 were of early versions, and are no evidence. In the first, the deletes went to the new home. In the second, their spans still had standbys, and the restored home rightly refused them. Two more runs of the first version were stopped. Their idle fleets were left running by mistake, so the later runs shared their cores with those too.
- With seed 4182, all 60 acknowledged deletes were undone and not listed. With seed 7731 the spans had stayed, and all 60 were kept.
- *restored-jobs* lost all 18 jobs that were accepted after the restore, and the 180 orders of review-2742.
- *forgotten-home* now vouches for the home before its abandoned failover, as the stories do since [2420](bugs/2420-an-abandoned-failover-undid-a-move.md). It proved its premises, and lost no job and no order that had waited. Its last seconds shared the cores with the scripts below.

### After the first of those fixes, at c95c0a19

The two new scenes were played again on the seeds that had failed. The others are described in [the last check](2340-a-check-of-the-promises-after-the-fifth-fixes.md#eleven-new-scenes), and had fresh seeds.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| former-learner | 58214 | 20,050 | 8 | 0 | ok |
| former-learner | 91357 | 20,934 | 5 | 0 | ok |
| lossy-dead | 23121803 | 73,148 | 2 | 0 | Unsure: `serves` |
| lossy-dead, again | 23121803 | 85,130 | 2 | 0 | ok |
| new-learner | 77413 | 21,231 | 5 | 0 | ok |
| new-learner | 26480 | 20,360 | 4 | 0 | ok |
| restore-undone | 561885798 | 24,164 | 12 | 1 | ok |
| restored-alone | 289604476 | 19,509 | 7 | 2 | ok |
| restored-deletes | 4182 | 20,402 | 7 | 2 | ok |
| restored-jobs | 568165724 | 19,173 | 8 | 2 | **Broken**: `job-dropped`, `lost` |
| three-lost | 111532795 | 68,753 | 2 | 0 | Unsure: `timeout` |
| three-lost, again | 111532795 | 65,918 | 2 | 0 | ok |

- *restored-jobs* lost 8 of the 18 jobs that were accepted after the restore (review-2743), and 149 orders (review-2742).
- *lossy-dead* first stalled for up to 459 ms, where 300 ms are allowed, on cores that it shared with other scenes and with compiling. The replays of it and of *three-lost* ran with no other scene.

## The first reproductions

The 113 light cases of [1570](1570-the-first-reproductions-were-run-again.md) were run at fa08224a, eight at a time on 8 cores. 111 passed. As before, the cases that use the wire protocol directly ran as copies that speak its present version.
The copy of identity-3 demands that the failover is refused, and then vouches, as in [900](bugs/900-a-successor-waits-for-the-ranges.md). No check was loosened. Only its log and those of the two cases below were read.

- **clients-5** said that its bug was there. That is review-2744.
- **clients-2** gave no verdict in one case, because the node closed a connection of the script's flood while the script was still sending. Why it did so was not traced. In one more run, on less busy cores, the case passed.

## What was not played

The 13 heavy cases, and the scenes *directory-many*, *long-drain*, *narrow-drain* and *mid-move*. The review played none of the 33 saved scenes at a commit after fa08224a.
