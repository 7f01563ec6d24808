# A check of the promises after the second set of fixes

An independent review repeated [the last check](bugs/860-a-check-of-the-promises-after-the-first-fixes.md). It recorded what clients sent and got back while real node processes failed under load,
and checked each record against the promises as they stood at 9fe74d7. It tested commit **25c3911**, and says nothing of later commits except where it names one.
Each scene was played on a fresh seed, two at a time on 8 cores. An odd seed has TLS. No recorder waited more than 0.5 s in all for a core, so no scene was unsure.

| | Broken | Unsure | ok |
| --- | --- | --- | --- |
| The 33 scenes at 9fe74d7 | 19 | 0 | 14 |
| The same 33 at ec7584b | 6 | 15 | 12 |
| The same 33 at 25c3911 | 0 | 0 | 33 |

Those 33 records hold 5.9 million calls, 252 faults, 14 failovers and 5 restored backups. The self-test planted a fault for each of the 54 checks, and each noticed it.
Eight further scenes were played 12 times, with 1.9 million calls. No record has a lost write that was not stated, a stale read, two homes, or two instances of a task.

## What it found

Each bug has an entry of its own.

- **[review-1195](bugs/1195-routes-from-before-a-trust.md).** In *given-up*, the stream from a cell stalled for about a minute after `node trust`, and writes that waited for the standby timed out. That breaks P15 and P22.
- **[review-1261](bugs/1261-a-busy-client-never-found-a-restored-cell.md).** In the same record, three Go clients got `unreachable` for some of that cell's keys for 16 s, until the load ended, although the cell was settled. That breaks P22.
  The check `serves` missed it, because other callers were answered. A stricter form holds each Go client to it. That form failed on this record, and passed on the 32 others to which it applies.
- **[review-1251](bugs/1251-a-drain-in-doubt-was-repeated-for-a-day.md).** In *races*, `cell drain --detach` of a cell that was cut off printed nothing for 6 minutes, and was then killed. No check covers that, so the scene counts as ok. Its fix was not played here.
- **[review-1252](bugs/1252-a-salvage-just-after-a-restore-is-empty.md).** In *home-restored*, a salvage 1 s after the restore gave no error and no `uncertain` notice, and did not list a lost write. It is open.

## The 33 scenes

All were ok.

| Scene | Seed | Calls | Faults | Failovers |
| --- | --- | --- | --- | --- |
| backlog | 1057809542 | 198,503 | 5 | 1 |
| backups | 1023168549 | 80,627 | 2 | 0 |
| calm | 882612746 | 172,131 | 11 | 0 |
| cell-chaos | 855683818 | 281,241 | 35 | 0 |
| chaos | 908127842 | 245,544 | 27 | 2 |
| clocks | 279556994 | 191,434 | 22 | 1 |
| command-dies | 754331091 | 114,717 | 7 | 2 |
| cut-link | 847158762 | 205,365 | 4 | 0 |
| damage | 171048957 | 157,334 | 9 | 0 |
| directory | 491395419 | 193,269 | 5 | 1 |
| failover | 43863945 | 243,937 | 5 | 1 |
| former-members | 471541968 | 115,122 | 6 | 0 |
| full-and-cut | 35022066 | 238,694 | 4 | 0 |
| full-disks | 776940372 | 317,869 | 6 | 0 |
| full-drain | 157165056 | 253,224 | 2 | 0 |
| hung-leader | 781001438 | 107,738 | 3 | 0 |
| lag-limit | 348852021 | 184,810 | 3 | 0 |
| loans | 1070497064 | 68,070 | 4 | 0 |
| metadata | 832552383 | 117,608 | 2 | 0 |
| minority | 606903133 | 332,912 | 10 | 0 |
| new-table | 214544607 | 367,985 | 2 | 0 |
| old-disks | 176481062 | 144,532 | 15 | 0 |
| pauses | 759528888 | 216,669 | 8 | 0 |
| power | 613851504 | 88,445 | 18 | 0 |
| power-failover | 1006268224 | 94,466 | 4 | 1 |
| races | 359575694 | 630,643 | 8 | 4 |
| rebuild | 400909722 | 120,783 | 1 | 0 |
| replaced | 479836031 | 70,277 | 4 | 0 |
| replaced-hung | 321014296 | 31,468 | 3 | 0 |
| slow-disk | 838027386 | 34,811 | 2 | 0 |
| stampede | 663886970 | 175,289 | 1 | 1 |
| task-disks | 549687197 | 70,073 | 7 | 0 |
| tasks | 499030853 | 83,580 | 7 | 0 |

## The eight further scenes

Six were written again from [their descriptions](bugs/860-a-check-of-the-promises-after-the-first-fixes.md#the-six-new-scenes), since their code was lost. None of the eight was played at 9fe74d7, so only *given-up* and *home-restored* have been seen to catch a bug. Two are new.

- **deep-queue.** Real TCP between east and the other regions passes a link of 2 Mbit/s with a queue of 6 s, under more writes than it can carry. The homes must serve, and each stream must advance by 5 s in 35 s. East is then cut off behind that link, failed over, salvaged and failed back.
  **The slower stream advanced by only 5 s, so this passed with no margin.** That fits [review-1045](bugs/1045-many-ranges-on-a-saturated-link.md), but the cause was not traced.
- **given-up.** Before the load, all of a cell's ranges move to three nodes, which are given up in favor of old disks of two others. Under load the three return, first while the trusted nodes are down, and then beside them.

| Scene | Commit | Seed | Calls | Verdict |
| --- | --- | --- | --- | --- |
| deep-queue | 25c3911 | 13778223 | 160,671 | ok |
| directory-trust | 25c3911 | 249097389 | 730,898 | **Broken**: `false-alarm`, `recovers` |
| directory-trust | 25c3911 | 848291497 | 95,110 | ok |
| given-up | 25c3911 | 29862509 | 121,172 | **Broken**: `streams` |
| given-up | db7fa24 | 745071666 | 140,685 | ok |
| given-up | ff59bbf | 29862509 | 128,489 | ok |
| home-restored | 25c3911 | 81117111 | 107,562 | **Broken**: `salvage` |
| home-restored | 25c3911 | 734317284 | 108,459 | ok |
| replaced-reboots | 25c3911 | 333390379 | 70,368 | ok |
| standby-restored | 25c3911 | 265548865 | 114,141 | ok |
| standby-trust | 25c3911 | 509497459 | 80,791 | ok |
| task-copied-disk | 25c3911 | 87505880 | 44,814 | ok |

The later runs of *given-up* followed the fixes, and have the stricter `serves`. The one at db7fa24 made its last demands from 2 s to 12 s after the fleet had settled. The one at ff59bbf has the first run's seed and timing, from 0 s to 7 s.

Two broken first runs were put down to mistakes in the scenes, which were changed before their second runs. An independent review then examined both changes, and accepted only one.

- *home-restored* asked for salvage 1 s after the restore, before status had reported the broken stream, and a lost write was not yet listed. Seven seconds later all were. The scene was changed to wait until the streams confirm new writes.
  **That was no mistake in the scene: the first run showed review-1252.** The changed scene is less strict, so its ok says nothing of that bug. The immediate salvage should be restored, and pass if each write is kept or listed, or the command is refused.
- *directory-trust* ran `node trust` on the survivors, where the documents and status say to run it on an empty node. The directory stayed down until that was done by hand, and then recovered.
  The check `false-alarm` failed because it took the wipe to have ended with the failed attempt to heal. What status said was true.
  The review accepted the new scene as equally strict, with two remarks. The sentence about trusting an empty node was added to the documents along with these fixes, and was not among the promises at 9fe74d7.
  And the first scene passed `--timeout 3s`, at which the later trusts timed out, so that run does not show that trusting the survivors fails.
