# A check of the promises before and during the fourth set of fixes

An independent review repeated [the last check](1550-a-check-of-the-promises-after-the-third-fixes.md). It recorded what clients sent and got back while real node processes failed under load,
and checked each record against the promises as they stood at 9fe74d7. It tested commit **2e60468**, and says nothing of later commits except where it names one.
Each scene was played on a fresh seed, on 8 cores. An odd seed has TLS, except in *monitoring* and *formats*. The 33 scenes and their checks were unchanged.

| | Broken | Unsure | ok |
| --- | --- | --- | --- |
| The 33 scenes | 0 | 4 | 29 |
| The four unsure ones again, on the same seeds | 0 | 0 | 4 |
| The seven further scenes of the last check | 1 | 0 | 6 |
| Eight new scenes | 4 | 0 | 4 |
| 14 runs at later commits | 0 | 0 | 14 |

The first 33 records hold 5.5 million calls, 227 faults, 14 failovers and 5 restored backups. The self-test planted a fault for each of the 54 checks, and each noticed it.

The review at first played five scenes at once, which starved the machine: the recorders of the four unsure scenes waited from 20 to 83 s for a core. Only their checks of timeouts failed.
The procedure plays such a scene once more. One other scene ran beside most of those replays, and their records replaced the first ones.

## What it found

- **review-1821,** which is new, and has entry 1821. In *trust-split-fleet*, a healthy node exited and said to empty its folder, because it had just become a learner of a range that a trust then took back. The later pass of that scene is another order of events, and no evidence about this bug.
- **review-1417, review-1418 and review-1419** showed with real processes. Ranges stayed unreadable in *last-copy-split* and *last-copy-moved*, and *last-copy-behind* lost 86 writes that a disk had. Each scene passes after the fixes. *last-copy-behind* does not tell review-1418 from review-1419.
- **A missed target for speed.** One run of `drill overload --only five-times`, with seed 1409797698, completed 62% of the cell's capacity, where the target is 85%. That was not among the [known misses](../docs/reference/performance.md#known-misses).
  The cell had 2 cores of a machine that was busy with other work. The cause was not traced, and the drill was not run again.

## The 33 scenes

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 444942865 | 209,431 | 5 | 1 | Unsure: `timeout` |
| backups | 241502942 | 106,577 | 2 | 0 | ok |
| calm | 759504607 | 181,381 | 11 | 0 | ok |
| cell-chaos | 849568353 | 219,480 | 23 | 0 | Unsure: `redis-timeout`, `timeout` |
| chaos | 505879826 | 203,983 | 15 | 2 | Unsure: `timeout` |
| clocks | 823498554 | 227,537 | 21 | 1 | Unsure: `timeout` |
| command-dies | 804154569 | 126,162 | 7 | 2 | ok |
| cut-link | 719107328 | 207,210 | 4 | 0 | ok |
| damage | 921302724 | 159,263 | 9 | 0 | ok |
| directory | 235219155 | 206,125 | 5 | 1 | ok |
| failover | 402031742 | 244,565 | 5 | 1 | ok |
| former-members | 64994937 | 115,766 | 6 | 0 | ok |
| full-and-cut | 1028158465 | 231,312 | 4 | 0 | ok |
| full-disks | 630853678 | 328,341 | 6 | 0 | ok |
| full-drain | 214168537 | 248,891 | 2 | 0 | ok |
| hung-leader | 308721965 | 120,070 | 3 | 0 | ok |
| lag-limit | 647559764 | 183,233 | 3 | 0 | ok |
| loans | 1020190220 | 61,950 | 4 | 0 | ok |
| metadata | 399943239 | 124,223 | 2 | 0 | ok |
| minority | 1019229968 | 281,141 | 10 | 0 | ok |
| new-table | 865143555 | 371,480 | 2 | 0 | ok |
| old-disks | 867607859 | 149,547 | 15 | 0 | ok |
| pauses | 319711585 | 223,382 | 8 | 0 | ok |
| power | 661225105 | 114,510 | 18 | 0 | ok |
| power-failover | 343401134 | 84,131 | 4 | 1 | ok |
| races | 480714177 | 148,938 | 8 | 4 | ok |
| rebuild | 753791276 | 137,116 | 1 | 0 | ok |
| replaced | 72108927 | 71,245 | 4 | 0 | ok |
| replaced-hung | 838206867 | 32,822 | 3 | 0 | ok |
| slow-disk | 233768246 | 35,357 | 2 | 0 | ok |
| stampede | 758411706 | 197,206 | 1 | 1 | ok |
| task-disks | 43389638 | 69,479 | 7 | 0 | ok |
| tasks | 559918046 | 83,498 | 7 | 0 | ok |

These are the replays.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 444942865 | 165,542 | 5 | 1 | ok |
| cell-chaos | 849568353 | 314,652 | 31 | 0 | ok |
| chaos | 505879826 | 249,350 | 23 | 2 | ok |
| clocks | 823498554 | 187,733 | 21 | 1 | ok |

## The seven further scenes

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| directory-trust | 502931585 | 118,188 | 6 | 1 | ok |
| home-restored | 388077759 | 57,271 | 6 | 0 | ok |
| home-restored-clocks | 581260082 | 69,328 | 6 | 0 | ok |
| home-restored-cut | 713335032 | 82,737 | 8 | 0 | ok |
| trust-split | 381664144 | 35,567 | 5 | 0 | ok |
| trust-split-apart | 625432192 | 35,990 | 5 | 0 | ok |
| trust-split-fleet | 337131857 | 79,455 | 5 | 0 | **Broken**: `exits` |

## The eight new scenes

The self-test does not cover their own checks. Only those of the first three have been seen to catch a bug.

- **last-copy-split.** A disk from before a split has the last copy of the right part, and the left part has a later copy elsewhere. The operator trusts only the nodes that status names, and empties a folder if its node exits and says so.
- **last-copy-moved.** A range leaves a stopped node, and then loses all its present disks. The operator starts every node, and does the same. What was acknowledged until 2 s before that node stopped must be kept.
- **last-copy-behind.** The same, but one present voter has an earlier copy than the former voter.
- **silent-standby.** A silent standby is replaced, and its home is failed over at once, as in review-1601. Every acknowledged write must be kept or listed by a salvage, and no row may be both.
- **silent-standby-restored.** The home also goes back before its failover, and gets its older or its newer disks afterwards. Every write that waited for the standby must be kept or listed. Only a list marked `uncertain` may have rows that were kept, and two later runs had 5 and 6.
- **updates**, **monitoring** and **formats** check promises that no earlier check had covered. See below.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| formats | 797355426 | 11,612 | 1 | 0 | ok |
| last-copy-behind | 658848558 | 35,137 | 5 | 0 | **Broken**: `lost` |
| last-copy-moved | 397120540 | 36,951 | 4 | 0 | **Broken**: `doors`, `false-alarm`, `recovers`, `serves`, `unreadable` |
| last-copy-split | 44112448 | 43,183 | 4 | 0 | **Broken**: `false-alarm`, `recovers`, `serves`, `unreadable` |
| monitoring | 895167143 | 58,667 | 6 | 0 | **Broken**: `reports` |
| silent-standby | 105197633 | 38,367 | 2 | 2 | ok |
| silent-standby-restored | 1029373073 | 35,430 | 8 | 2 | ok |
| updates | 15513984 | 44,820 | 1 | 0 | ok |

Both failures of `false-alarm` were of true reports: that check takes a wipe to have ended with the attempt to heal.

Three scenes were changed after their first runs. A second review read the scenes as they are now, and found each as strict as its purpose needs.

- *monitoring* failed by its own mistake. It expected status 200 for the console without a token, but the page then comes with 401, and asks for one. The scene now demands that page, and with a token demands 200 and the fleet's feed.
- *silent-standby* misread the list of spans, and failed the home over 36 s late, so its first pass is no evidence about review-1601. It now also gives the home a new leader, and checks that the replaced standby was kept.
- *updates* told runs apart by their lease epochs, which tasks share. Each run now prints a random name.

## Promises that had not been checked

| Promise | What was checked | Result |
| --- | --- | --- |
| Updates, health checks and `job logs` | *updates*: at most `update.parallel` tasks are down, though the scheduler restarts; a bad version stops there; the old file takes it back; a sick task is replaced; the logs have each run that answered. | Kept |
| Metrics, alerts, probes and the console | *monitoring*: the values of eleven metrics and both probes, before or during cuts, full and hung disks and lost cells; the presence of 23 more; the console's page and one feed. `promtool test rules` passed. The metrics of loans and certificates, and the console's panels, were not checked. | Kept |
| An overloaded cell refuses the excess and stays up | The project's own drill, once, as above: no wrong answer, no lost write and no election. Status has a verdict on the loss of each cell, but its truth was not checked. | It stayed up, and missed two targets for speed, one of them known |
| Unknown formats and protocols are refused | *formats*: a folder of format 1 or 99 makes the node exit with 2, name the format and change no file. A hello of protocol 1 or 99 is refused by name. The formats of the log, the directory's row and backups were not checked. | Kept |

## Scenes played at later commits

The seed 1001 was chosen because it gives the home its newer disks. The others were fresh.

| Scene | Commit | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| last-copy-moved | 72645f8 | 479569268 | 35,147 | 4 | 0 | ok |
| last-copy-behind | 72645f8 | 262737628 | 34,900 | 5 | 0 | ok |
| silent-standby | 72645f8 | 779230670 | 36,455 | 4 | 2 | ok |
| monitoring | 72645f8 | 99993148 | 32,493 | 6 | 0 | ok |
| updates | 72645f8 | 175309990 | 42,072 | 1 | 0 | ok |
| last-copy-split | 29d480c | 759933868 | 34,624 | 4 | 0 | ok |
| silent-standby-restored | 29d480c | 306529292 | 36,255 | 8 | 2 | ok |
| silent-standby-restored | 29d480c | 1001 | 36,451 | 7 | 2 | ok |
| trust-split | 4bb23cb | 602763414 | 35,202 | 5 | 0 | ok |
| trust-split-apart | 4bb23cb | 498715821 | 32,094 | 5 | 0 | ok |
| trust-split-fleet | 4bb23cb | 336567379 | 65,209 | 5 | 0 | ok |
| last-copy-moved | 4bb23cb | 981609852 | 35,691 | 4 | 0 | ok |
| last-copy-split | 4bb23cb | 301900187 | 36,130 | 4 | 0 | ok |
| last-copy-behind | 4bb23cb | 111098085 | 34,070 | 5 | 0 | ok |

The author of a fix reported that in two other runs of *last-copy-split* at 29d480c, the range did not split within the scene's wait, before any fault. Those records were not examined.

## What was not played

The six further scenes whose code was lost, the reproductions of the original bugs, and the simulations. The check was played again at 4e0bc93, 54a22ac and a3e05d5, as follows.

## The whole check at 4e0bc93

The 33 scenes, unchanged, and the 15 others were played on fresh seeds, three at a time on 8 cores of a busy machine. Of the 48, 45 were ok, two were unsure and one was broken.
Their records hold 6.2 million calls, 307 faults, 21 failovers and 5 restored backups. The self-test's 54 checks each noticed their planted fault.

Only checks of timeouts failed in the unsure scenes, and only while the recorder itself was starved. In *stampede* that was 3 calls, and the recorder waited 20.6 s for a core.
Both were ok when the procedure played them once more, alone. The replay of *races* replaced its first record before anyone had read it.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 974091824 | 194,047 | 5 | 1 | ok |
| backups | 950429519 | 95,362 | 2 | 0 | ok |
| calm | 751879108 | 176,826 | 11 | 0 | ok |
| cell-chaos | 894918974 | 283,858 | 28 | 0 | ok |
| chaos | 176163658 | 235,136 | 21 | 2 | ok |
| clocks | 1058210538 | 218,163 | 20 | 1 | ok |
| command-dies | 751300422 | 121,483 | 7 | 2 | ok |
| cut-link | 41746273 | 204,174 | 4 | 0 | ok |
| damage | 83756929 | 159,078 | 9 | 0 | ok |
| directory | 786932627 | 203,459 | 5 | 1 | ok |
| directory-trust | 72351474 | 101,956 | 6 | 1 | ok |
| failover | 106056166 | 244,249 | 5 | 1 | ok |
| formats | 754126460 | 11,470 | 1 | 0 | ok |
| former-members | 64174858 | 116,795 | 6 | 0 | ok |
| full-and-cut | 371002396 | 216,124 | 4 | 0 | ok |
| full-disks | 63301707 | 319,459 | 6 | 0 | ok |
| full-drain | 510444431 | 254,036 | 2 | 0 | ok |
| home-restored | 463728109 | 59,477 | 6 | 0 | ok |
| home-restored-clocks | 975971129 | 55,675 | 6 | 0 | ok |
| home-restored-cut | 777394202 | 69,933 | 8 | 0 | ok |
| hung-leader | 117375274 | 108,943 | 3 | 0 | ok |
| lag-limit | 394905371 | 173,895 | 3 | 0 | ok |
| last-copy-behind | 74952697 | 35,217 | 5 | 0 | ok |
| last-copy-moved | 70789683 | 34,536 | 4 | 0 | ok |
| last-copy-split | 551371796 | 35,193 | 4 | 0 | ok |
| loans | 174176470 | 114,713 | 4 | 0 | ok |
| metadata | 538239739 | 125,109 | 2 | 0 | ok |
| minority | 338261461 | 315,489 | 10 | 0 | ok |
| monitoring | 872562927 | 71,678 | 6 | 0 | **Broken**: `reports` |
| new-table | 636820277 | 285,102 | 2 | 0 | ok |
| old-disks | 94630774 | 131,012 | 15 | 0 | ok |
| pauses | 508529669 | 217,010 | 8 | 0 | ok |
| power | 482160763 | 150,810 | 18 | 0 | ok |
| power-failover | 1048665044 | 89,475 | 4 | 1 | ok |
| races | 707943463 | 151,416 | 5 | 6 | Unsure: `redis-timeout`, `timeout` |
| rebuild | 277151764 | 137,066 | 1 | 0 | ok |
| replaced | 449957835 | 71,031 | 4 | 0 | ok |
| replaced-hung | 510288782 | 33,452 | 3 | 0 | ok |
| silent-standby | 186401053 | 36,944 | 4 | 2 | ok |
| silent-standby-restored | 639083465 | 35,705 | 7 | 2 | ok |
| slow-disk | 638668087 | 41,707 | 2 | 0 | ok |
| stampede | 114795519 | 145,014 | 1 | 1 | Unsure: `timeout` |
| task-disks | 726139415 | 70,313 | 7 | 0 | ok |
| tasks | 106272063 | 83,895 | 7 | 0 | ok |
| trust-split | 854148266 | 34,226 | 5 | 0 | ok |
| trust-split-apart | 993890870 | 34,531 | 5 | 0 | ok |
| trust-split-fleet | 760574387 | 99,602 | 5 | 0 | ok |
| updates | 299399648 | 41,345 | 1 | 0 | ok |
| races, again | 707943463 | 142,286 | 5 | 6 | ok |
| stampede, again | 114795519 | 180,932 | 1 | 1 | ok |

### Why *monitoring* failed

A further review traced its two false claims. Both were mistakes of the scene.

- **`/livez` seemed to answer "2001" or "2007".** The scene kept each answer in a file named `probe`. The recorder writes the time into a file of the same name ten times a second, to measure syncs.
  The time has 12 characters and `loop ok 200` has 11, so the time's last digit stayed. The node had answered 200. The scene now keeps the answer in a variable, and demands the same patterns.
- **One node had answered no write.** That was true. It led only the metadata range, a range of the streams and three ranges of standbys, and a write is counted by the leader of its home's range.
  Its count rose once it led such a range. The roles of the ranges were read from a new fleet of the same shape.
  The scene now demands answered reads and writes of every node that leads a home's range, in all three cells, and at least one such node in each.

With the same seed and commit, the changed scene was ok, with 31,543 calls and 6 faults. A second reader found the probes as strict as before, and the counts as strict wherever a node must have answered, though they no longer cover other nodes or other kinds of request.

### The growing ballast

*last-copy-split* and the *trust-split* scenes must make a range split before their faults. They used to write 2.64 MB to it, with a `--split-size` of 2 MiB, and sometimes it did not split.
They now write more with each try, up to 6.0 MB. The further review read that change. The first try, the number of tries, the faults and the checks of the data are as before, so the scenes are as strict about their bugs.
Their claim that the range splits is looser, and is no evidence that `--split-size` is accurate. That is not among the listed promises.

Five runs needed 3.1, 3.1, 3.1, 4.1 and 6.0 MB. In the last, the split came 0.2 s after the scene had given up, and two neighbors without ballast were each listed at over 1 MiB.
So the estimate seems to share a file's large values among the ranges in that file. The [operations guide](../docs/operations/nodes.md) had said that a small range may grow to twice the size, and now says several times.

### The case of review-1821 again

*trust-split-fleet* with seed 337131857 was ok at e6af8a8, which has wire version 9, with 122,146 calls and 5 faults. But no move was under way when the voters were killed, so it is no evidence about that bug.

A new scene, *trust-learner*, brings the case about. It drains a node, stops a range's three voters as soon as the learner has its snapshot, and goes on as *trust-split* does.
These are all its runs. None stopped a node or failed a check of the data.

| Commit | Seed | Calls | What became of the learner | Verdict |
| --- | --- | --- | --- | --- |
| e6af8a8 | 432233360 | 34,711 | The fix discarded it, and its node ran on. | ok |
| e6af8a8 | 466979922 | 35,198 | The same. | ok |
| e6af8a8 | 432233360 | 34,597 | The range dropped it. | **Broken**: `recovers`, for the late split above |
| e6af8a8 | 43519722 | 34,423 | Its leader contradicted it, and it was rebuilt. | **Broken**: `logs` |
| 2e60468 | 432233360 | 34,357 | The same. | **Broken**: `logs` |

In the last two, the trusted range repeated the move before the controller had acted. The learner found that the leader lacked its entries, and logged the error "this replica differs from a majority of its range, and will be rebuilt".
That is true, and is what `discardLostHistory` is meant to do after a trust, but `logs` allows that line in no scene. The check was left as it is.
The one run before the fix took this path, so the new scene has not been seen to show the exit of review-1821.

## Part of the check at 54a22ac

The 33 scenes, unchanged, and the 16 others were begun on fresh seeds, on a machine that also ran CI and had a load average of up to 290. **The run was stopped early.**
Of the 49 scenes, 31 have a verdict: 28 were ok, two were broken and one was unsure. Their records hold 3.7 million calls, 214 faults, 15 failovers and 5 restored backups.
An independent review judged the three that were not ok, and found no bug of the product in them.

The other 18 scenes and the self-test have no verdict at this commit. Six of them were under way: *full-disks*, *lag-limit*, *loans*, *metadata*, *minority* and *new-table*.
Nodes of the first and the last logged a corrupt store, but only once the stop had removed their folders under them. This section says nothing of later commits.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 207010878 | 239,104 | 5 | 1 | ok |
| backups | 287011146 | 84,662 | 2 | 0 | ok |
| calm | 621070709 | 198,144 | 11 | 0 | ok |
| cell-chaos | 475851787 | 283,090 | 28 | 0 | ok |
| chaos | 925003468 | 274,818 | 24 | 4 | ok |
| clocks | 415522476 | 233,404 | 21 | 1 | ok |
| command-dies | 372845397 | 151,100 | 7 | 2 | ok |
| cut-link | 179548701 | 208,478 | 4 | 0 | Unsure: `timeout` |
| damage | 418844858 | 165,876 | 9 | 0 | ok |
| directory | 656029774 | 200,507 | 5 | 1 | ok |
| directory-trust | 200257079 | 113,160 | 6 | 1 | ok |
| failover | 408041342 | 246,389 | 5 | 1 | ok |
| formats | 346264538 | 11,679 | 1 | 0 | ok |
| former-members | 887109630 | 122,144 | 6 | 0 | ok |
| full-and-cut | 852177866 | 218,100 | 4 | 0 | ok |
| full-drain | 805053889 | 228,942 | 2 | 0 | ok |
| home-restored | 234058192 | 73,542 | 6 | 0 | ok |
| home-restored-clocks | 769182461 | 60,923 | 6 | 0 | ok |
| home-restored-cut | 637707577 | 80,610 | 8 | 0 | ok |
| hung-leader | 789810035 | 86,391 | 3 | 0 | ok |
| last-copy-behind | 674884878 | 37,623 | 5 | 0 | ok |
| last-copy-moved | 612639634 | 26,972 | 4 | 0 | ok |
| last-copy-split | 671510264 | 35,375 | 4 | 0 | ok |
| monitoring | 849037522 | 48,130 | 6 | 0 | ok |
| silent-standby | 77475284 | 33,699 | 4 | 2 | ok |
| silent-standby-restored | 258016468 | 33,401 | 7 | 2 | ok |
| trust-learner | 951521264 | 35,774 | 5 | 0 | **Broken**: `logs` |
| trust-split | 812749189 | 33,851 | 5 | 0 | ok |
| trust-split-apart | 428377008 | 32,779 | 5 | 0 | **Broken**: `lost` |
| trust-split-fleet | 986045869 | 83,312 | 5 | 0 | ok |
| updates | 476159323 | 43,915 | 1 | 0 | ok |
| cut-link, again | 179548701 | 214,339 | 4 | 0 | ok |
| trust-split-apart, replaced | 428377008 | 34,638 | 5 | 0 | ok |

### Why *trust-split-apart* failed

The scene was wrong. It drains a node until the left part of a split has moved away, and demands every write of the right part, which should still have its disk on that node.
But the drain went on while the scene asked its questions. Range 14, the right part, left that node in an ordinary move 0.2 s before the kill. The scene then emptied two of its three disks, put the third back to before the split, and trusted them.
No disk that was kept had those writes.

The record was judged again. With only range 14 taken to be intact, the same 157 writes are reported. With no range taken to be intact, no rule is broken. The main load's record broke none either.
Ranges 12 and 13, which did keep a disk on that node, have every write that was acknowledged until 2 s before the kill.

The scene now reads the right part's bounds before the drain, and kills the nodes as soon as the left part has moved. Before any restart or trust, it reads in the drained node's log whether the right part has left too.
If so, it reports that it missed its premise, which fails the run. Its load, its faults and its checks of the data are as before. The review that judged the failure made this change, and [a second reader](#a-second-reading-of-trust-split-apart) has checked it.

It was played once, with the same seed and commit. The right part kept only its one good disk, came back from it, and lost none of the writes that the scene demands.

### Why *trust-learner* failed

This is the case of [the last section](#the-case-of-review-1821-again), and the logs show each step.

1. A learner of range 5 installed a snapshot at index 344. The three voters were then killed, two were emptied, and the third went back to an older disk.
2. That disk was trusted, 12 s before the error. The range went on from about index 102, in a new term.
3. The range added the same learner again. Within 3 ms the learner logged that the leader lacked its entries, which only `discardLostHistory` does, and then the error.
4. It installed the range's snapshot at index 111, and became a voter.

So the error came from the history that the trust gave up, and not from an audit of the replicas' contents. No other error was logged, and no check of the data failed.
The learner's node had been trusted too, and its later copy was still given up: a trust cannot make a learner lead, as in [1961](bugs/1961-a-former-learner-erases-the-last-copy-of-a-range.md).

The scene also said that it had missed its premise, because it looks only for the fix of review-1821 or for the exit. So this run is no evidence about that fix. Neither the scene nor `logs` was changed, it was not played again, and its verdict stays broken.

### What stays unexplained

In *cut-link*, one call of 134,492 outlived its timeout by over 2 s while the machine was starved. The recorder waited 10.6 s for a core in that scene. The call was not traced, so starvation is its likely cause and not a proven one.
In the one replay that the procedure allows, the recorder waited 0.4 s, and no call was late.

## The check at a3e05d5, after the last fix

The 33 scenes, unchanged, and the 16 others were played on fresh seeds, eight at a time on 20 cores, while simulations ran on the machine's other 12.
Of the 49 scenes, 48 were ok and one was broken. Their records hold 6.1 million calls, 315 faults, 21 failovers and 4 restored backups.
An independent review judged the broken one from its record, and found no bug of the product in it. No scene was played again.

The self-test's 54 checks each noticed their planted fault. No scene was unsure or left without a verdict, and no failure stays unexplained.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 650263379 | 171,433 | 5 | 1 | ok |
| backups | 845495645 | 99,590 | 2 | 0 | ok |
| calm | 204957812 | 187,564 | 11 | 0 | ok |
| cell-chaos | 612191362 | 282,363 | 30 | 0 | ok |
| chaos | 207045848 | 237,067 | 21 | 4 | ok |
| clocks | 990581187 | 218,114 | 20 | 1 | ok |
| command-dies | 719881328 | 138,821 | 7 | 2 | ok |
| cut-link | 850275123 | 198,244 | 4 | 0 | ok |
| damage | 243091203 | 158,206 | 9 | 0 | ok |
| directory | 332048135 | 199,683 | 5 | 1 | ok |
| directory-trust | 916683941 | 106,674 | 6 | 1 | ok |
| failover | 211334275 | 247,725 | 5 | 1 | ok |
| formats | 211346871 | 10,909 | 1 | 0 | ok |
| former-members | 800698184 | 112,688 | 6 | 0 | ok |
| full-and-cut | 857355031 | 217,109 | 4 | 0 | ok |
| full-disks | 581277990 | 305,727 | 6 | 0 | ok |
| full-drain | 456475748 | 242,762 | 2 | 0 | ok |
| home-restored | 443148856 | 60,894 | 6 | 0 | ok |
| home-restored-clocks | 668935101 | 56,824 | 6 | 0 | ok |
| home-restored-cut | 106541714 | 71,339 | 8 | 0 | ok |
| hung-leader | 274337598 | 94,315 | 3 | 0 | ok |
| lag-limit | 193061963 | 171,480 | 3 | 0 | ok |
| last-copy-behind | 457353039 | 29,106 | 5 | 0 | ok |
| last-copy-moved | 257402746 | 32,491 | 4 | 0 | ok |
| last-copy-split | 287357645 | 28,799 | 4 | 0 | ok |
| loans | 297059505 | 76,273 | 4 | 0 | ok |
| metadata | 390937270 | 127,033 | 2 | 0 | ok |
| minority | 1018386957 | 290,148 | 10 | 0 | ok |
| monitoring | 1038449697 | 44,603 | 6 | 0 | ok |
| new-table | 439852482 | 361,136 | 2 | 0 | ok |
| old-disks | 765580071 | 124,652 | 15 | 0 | ok |
| pauses | 797742153 | 209,284 | 8 | 0 | ok |
| power | 403821951 | 122,010 | 18 | 0 | ok |
| power-failover | 894494226 | 87,309 | 4 | 1 | ok |
| races | 1034973941 | 138,771 | 5 | 4 | ok |
| rebuild | 759567698 | 115,310 | 1 | 0 | ok |
| replaced | 844715038 | 69,714 | 4 | 0 | ok |
| replaced-hung | 530613125 | 32,089 | 3 | 0 | ok |
| silent-standby | 552226965 | 35,207 | 4 | 2 | ok |
| silent-standby-restored | 15456104 | 35,074 | 8 | 2 | ok |
| slow-disk | 351780792 | 34,625 | 2 | 0 | ok |
| stampede | 961934078 | 176,806 | 1 | 1 | ok |
| task-disks | 940136527 | 70,369 | 7 | 0 | ok |
| tasks | 662091410 | 83,522 | 7 | 0 | ok |
| trust-learner | 645256815 | 35,388 | 5 | 0 | **Broken**: `logs` |
| trust-split | 1263646 | 31,834 | 5 | 0 | ok |
| trust-split-apart | 425998095 | 34,733 | 5 | 0 | ok |
| trust-split-fleet | 13174452 | 65,153 | 5 | 0 | ok |
| updates | 338765623 | 43,995 | 1 | 0 | ok |
| trust-learner, again | 645256815 | 35,388 | 5 | 0 | **Broken**: `logs` |

### Why *trust-learner* failed again

It is the same case as at 54a22ac.

1. A learner of range 5 installed a snapshot at index 150. The three voters were then killed, two were emptied, and the third went back to an older disk.
2. That disk was trusted, 10 s before the error, and so was the learner's. The range went on from about index 50, in a new term.
3. The range added the same learner again. Within 1 ms the learner logged the warning of `discardLostHistory`, and then the error that it would be rebuilt.
4. It installed the range's snapshot at index 68, and became a voter.

No other error was logged, no node exited, and no check of the data failed. The side load lost 969 acknowledged writes, all within what the scene allows a trust of an older disk to lose.
The scene again said that it had missed its premise, so this run is no evidence about the fix of review-1821. Neither the scene nor `logs` was changed, and its verdict stays broken.

### A second reading of *trust-split-apart*

A reader who did not write the change compared the scene before and after it, and found it as strict. The load, the faults and the rules for the data are the same.

- The writes that it demands are those of the right part's bounds before the drain. The old scene read them later, and silently demanded none of them if that part had already left.
- It waives them only if the drained node logged, before any restart or trust, that it had dropped that part. It then reports a missed premise.
- A missed premise fails the whole run, but the scene's own line can still say ok, so both must be read.

In this run the premise held. Range 14 kept its disk on the drained node until after the trusts had begun, and lost none of the writes that the scene demands.
