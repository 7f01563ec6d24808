# A check of the promises after the last fixes

An independent review repeated the check of journal 2740 twice: at 8258793d, which had the first of the last fixes, and at 887db0b1, which has them all.
It recorded what clients sent and got back while real node processes failed under load, and checked each record against the promises as they stood at 9fe74d7. The scenes and their checks were unchanged. An odd seed has TLS.

## What it found

- **No check of the data failed** at either commit.
- **[review-2751](bugs/2751-a-node-that-starts-behind-leaves-a-write-in-doubt.md) is new, and open.** A node that started a year behind left one Redis write in doubt, for the date of its request ID.
- **The cases that first showed review-2520, 2741, 2742 and 2743 are ok** at 887db0b1.
- **The second run is weak evidence for the promises that rest on time.** Most of its scenes were unsure.

A scene is unsure if only checks that rest on time failed, and only while the recorder itself waited for a core or a disk. The review had 8 of the machine's 32 cores, and other tests kept the rest busy.

## At 8258793d

All 33 saved scenes were played on fresh seeds, three at a time. These 33 runs hold 5.6 million calls, 235 faults, 13 failovers and 5 restored backups. 27 were ok, 5 were unsure, and 1 was broken.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 852882500 | 495,435 | 5 | 1 | Unsure: `recovers`, `redis-timeout`, `timeout` |
| backups | 728526505 | 76,272 | 2 | 0 | Unsure: `timeout` |
| calm | 436724469 | 182,564 | 11 | 0 | ok |
| cell-chaos | 988948219 | 304,993 | 28 | 0 | ok |
| chaos | 670615522 | 267,942 | 19 | 1 | Unsure: `timeout` |
| clocks | 565496871 | 239,237 | 22 | 1 | ok |
| command-dies | 819959599 | 116,894 | 7 | 2 | Unsure: `redis-timeout`, `timeout` |
| cut-link | 437983000 | 186,522 | 4 | 0 | ok |
| damage | 925901224 | 157,975 | 9 | 0 | ok |
| directory | 1069722956 | 201,755 | 5 | 1 | ok |
| failover | 937468268 | 248,146 | 5 | 1 | ok |
| former-members | 958531404 | 115,062 | 6 | 0 | ok |
| full-and-cut | 11271558 | 198,038 | 4 | 0 | ok |
| full-disks | 203270162 | 188,255 | 6 | 0 | **Broken**: `serves` |
| full-drain | 814809008 | 178,673 | 2 | 0 | ok |
| hung-leader | 892984414 | 100,840 | 3 | 0 | ok |
| lag-limit | 618597373 | 118,465 | 3 | 0 | Unsure: `timeout` |
| loans | 1058368716 | 99,645 | 4 | 0 | ok |
| metadata | 715896786 | 129,759 | 2 | 0 | ok |
| minority | 826674416 | 278,046 | 10 | 0 | ok |
| new-table | 329074539 | 269,285 | 2 | 0 | ok |
| old-disks | 592258522 | 134,947 | 15 | 0 | ok |
| pauses | 795692589 | 227,196 | 8 | 0 | ok |
| power | 699714351 | 148,154 | 18 | 0 | ok |
| power-failover | 581203354 | 119,847 | 4 | 1 | ok |
| races | 1032400928 | 173,975 | 6 | 4 | ok |
| rebuild | 923595253 | 135,654 | 1 | 0 | ok |
| replaced | 313425323 | 71,326 | 4 | 0 | ok |
| replaced-hung | 894659123 | 34,133 | 3 | 0 | ok |
| slow-disk | 569330622 | 38,213 | 2 | 0 | ok |
| stampede | 334613787 | 171,405 | 1 | 1 | ok |
| task-disks | 651496419 | 73,355 | 7 | 0 | ok |
| tasks | 393034712 | 97,576 | 7 | 0 | ok |

- *full-disks* is [review-2741](bugs/2741-a-restart-beside-a-lagging-full-disk-stops-reads.md), which was still open. All 96 ledgers answered no read for the 10 s that were checked after the restart.
- In *backlog*, the fleet did not settle within 150 s, during which the recorder waited 89 s for a core. A new standby's backfill advanced slowly, and ended after 233 s. The fleet then settled unaided.
- Replays of *backlog* and *chaos* were stopped without a verdict, to make room for the second run. The other unsure scenes were not played again.

## At 887db0b1

The seeds were fresh again. Four scenes ran at a time for most of this run, and then three beside the checker's self-test and some compiling. That was too much for the cores. The machine's load average reached 330.
These 34 runs hold 4.7 million calls, 224 faults, 15 failovers and 4 restored backups. 10 were ok, 23 were unsure, and 1 was broken. The self-test noticed all of its 54 planted faults.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 340655891 | 292,657 | 5 | 1 | Unsure: `redis-timeout`, `timeout` |
| backups | 90811039 | 78,371 | 2 | 0 | Unsure: `timeout` |
| calm | 780295045 | 175,300 | 11 | 0 | Unsure: `serves`, `timeout` |
| cell-chaos | 140485636 | 160,294 | 20 | 0 | Unsure: `redis-timeout`, `timeout` |
| chaos | 877502420 | 179,557 | 13 | 3 | Unsure: `redis-timeout`, `timeout` |
| clocks | 671020464 | 196,487 | 20 | 1 | **Broken**: `clock` |
| command-dies | 243248862 | 123,527 | 7 | 2 | Unsure: `redis-timeout`, `serves`, `timeout` |
| cut-link | 362823707 | 92,814 | 4 | 0 | Unsure: `redis-timeout`, `serves`, `timeout` |
| damage | 1073160401 | 200,488 | 9 | 0 | Unsure: `timeout` |
| directory | 54214839 | 193,348 | 5 | 1 | Unsure: `timeout` |
| failover | 379719575 | 166,421 | 5 | 1 | Unsure: `redis-timeout`, `timeout` |
| former-members | 259102901 | 88,574 | 6 | 0 | Unsure: `timeout` |
| former-members, again | 259102901 | 125,945 | 6 | 0 | ok |
| full-and-cut | 196185462 | 180,399 | 4 | 0 | ok |
| full-disks | 259727709 | 175,746 | 6 | 0 | Unsure: `timeout` |
| full-drain | 778181608 | 190,662 | 2 | 0 | ok |
| hung-leader | 1007297923 | 59,186 | 3 | 0 | ok |
| lag-limit | 129271156 | 125,897 | 3 | 0 | Unsure: `timeout` |
| loans | 628466637 | 96,767 | 4 | 0 | Unsure: `redis-timeout`, `timeout` |
| metadata | 193929560 | 105,552 | 2 | 0 | Unsure: `redis-timeout`, `timeout` |
| minority | 386913641 | 220,862 | 10 | 0 | Unsure: `redis-timeout`, `timeout` |
| new-table | 285785305 | 208,547 | 2 | 0 | Unsure: `timeout` |
| old-disks | 152163637 | 125,703 | 15 | 0 | Unsure: `redis-timeout`, `timeout` |
| pauses | 994742429 | 210,324 | 8 | 0 | ok |
| power | 290041630 | 162,119 | 18 | 0 | ok |
| power-failover | 809467537 | 91,718 | 4 | 1 | Unsure: `timeout` |
| races | 923001258 | 175,643 | 5 | 4 | Unsure: `timeout` |
| rebuild | 274261261 | 88,954 | 1 | 0 | Unsure: `timeout` |
| replaced | 44440984 | 71,497 | 4 | 0 | ok |
| replaced-hung | 786160925 | 34,910 | 3 | 0 | ok |
| slow-disk | 953233628 | 39,136 | 2 | 0 | ok |
| stampede | 968216670 | 83,073 | 1 | 1 | Unsure: `redis-timeout`, `serves`, `timeout` |
| task-disks | 987138595 | 77,304 | 7 | 0 | ok |
| tasks | 699827877 | 103,821 | 7 | 0 | Unsure: `timeout` |

- *clocks* is review-2751. It also had 204 late calls while the machine was starved.
- The first late calls of 11 of the unsure scenes were read. The recorder had waited between 1.2 and 6 s for a core during each. Starvation is their likely cause, and not a proven one: the two commits were not compared on a quiet machine.
- Only *former-members* was played again, as the checker does with an unsure scene when it has the time.

These seeds had failed before the fixes. A seed chooses the faults but not their timing, and each was played once.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| full-disks | 834081925 | 196,545 | 6 | 0 | ok |
| full-disks | 203270162 | 232,863 | 6 | 0 | ok |
| restored-deletes | 4182 | 20,070 | 7 | 2 | ok |
| restored-jobs | 568165724 | 18,537 | 8 | 2 | ok |

*full-disks* had shown review-2741 on both seeds. *restored-deletes* had shown review-2520, and *restored-jobs* had shown review-2742 and 2743. Both reached their faults. Every accepted job was kept, and every order and delete was kept or listed.

## What was not played

The 11 other added scenes and the first reproductions were played at neither commit, so the case that first showed review-2744 was not run here. The self-test was not run at 8258793d.
