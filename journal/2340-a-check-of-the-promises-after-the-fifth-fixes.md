# A check of the promises before and after the fifth set of fixes

An independent review repeated [the last check](1820-a-check-of-the-promises-after-the-fourth-fixes.md). It recorded what clients sent and got back while real node processes failed under load,
and checked each record against the promises as they stood at 9fe74d7. It says nothing of commits that it does not name. An odd seed has TLS.

**The machine was starved throughout, so this check says little about the promises that rest on time.** The scenes had 8 cores of a busy machine, three at a time. For most of the run,
the review also played three further scenes on those cores to save time, which made it worse. The checks of the data do not rest on time, and are as strict as ever.

## What it found

- **[review-2363](bugs/2363-a-watermark-passed-a-write-after-a-receiver-restarted.md), which is new.** In *backlog* and *clocks*, remote reads lacked writes up to their stated watermark, just after a receiver had restarted.
- **Lost jobs at a restored home, which is new.** A home went back to disks from a time when it had no standby, and accepted jobs while it was cut off. All 17 were lost when it handed its jobs over, in each of two runs of *restored-alone*. Commit d934135e makes it refuse them.
- **review-2100 was easier to reach than its entry said.** With a full list of former followers, one abandoned failover was enough if the home's leader had not changed. An even seed of *forgotten-home* lost 8 jobs in that way.
- **Eight known bugs showed with real processes** at 73966f1b: review-1780, 1860, 1901, 1961, 2061, 2100 and 2101, and suspects-10.

## The 33 scenes at a84b4993

The scenes and their checks were unchanged, and the seeds were fresh. 7 were ok, 21 were unsure and 5 were broken. The records hold 4.6 million calls, 224 faults, 12 failovers and 4 restored backups.
A recorder waited up to 179 s for a core. There was no time to play the unsure scenes again alone.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| backlog | 401343639 | 398,164 | 5 | 1 | **Broken**: `watermark` |
| backups | 301627316 | 108,958 | 2 | 0 | ok |
| calm | 803085210 | 214,747 | 11 | 0 | Unsure: `timeout` |
| cell-chaos | 512263863 | 209,005 | 23 | 0 | Unsure: `redis-timeout`, `timeout` |
| chaos | 79423208 | 131,320 | 14 | 0 | Unsure: `redis-timeout`, `timeout` |
| clocks | 905296485 | 240,092 | 21 | 1 | **Broken**: `watermark` |
| command-dies | 937428930 | 150,064 | 7 | 2 | Unsure: `timeout` |
| cut-link | 480074410 | 137,004 | 4 | 0 | Unsure: `redis-timeout`, `timeout` |
| damage | 357784986 | 232,795 | 9 | 0 | ok |
| directory | 963701737 | 209,732 | 5 | 1 | ok |
| failover | 45826310 | 193,755 | 5 | 1 | Unsure: `timeout` |
| former-members | 624117712 | 104,260 | 6 | 0 | Unsure: `timeout` |
| full-and-cut | 250275044 | 187,318 | 4 | 0 | ok |
| full-disks | 72391537 | 255,426 | 6 | 0 | ok |
| full-drain | 201534785 | 166,452 | 2 | 0 | ok |
| hung-leader | 231075603 | 85,429 | 3 | 0 | Unsure: `timeout` |
| lag-limit | 431127878 | 81,539 | 3 | 0 | Unsure: `redis-timeout`, `timeout` |
| loans | 701324587 | 101,551 | 4 | 0 | Unsure: `redis-timeout`, `timeout` |
| metadata | 321930312 | 59,753 | 2 | 0 | Unsure: `redis-timeout`, `serves`, `timeout` |
| minority | 940877925 | 171,634 | 10 | 0 | **Broken**: `redis-timeout`, `timeout` |
| new-table | 415840734 | 164,740 | 2 | 0 | Unsure: `timeout` |
| old-disks | 531434830 | 103,800 | 15 | 0 | Unsure: `timeout` |
| pauses | 842586702 | 129,915 | 8 | 0 | Unsure: `false-calm`, `redis-timeout`, `serves`, `timeout` |
| power | 52857854 | 162,534 | 18 | 0 | Unsure: `redis-timeout`, `timeout` |
| power-failover | 106316621 | 37,709 | 4 | 1 | **Broken**: `redis-timeout`, `timeout` |
| races | 216877145 | 149,199 | 6 | 4 | **Broken**: `timeout` |
| rebuild | 1038561102 | 88,080 | 1 | 0 | ok |
| replaced | 787498498 | 39,702 | 4 | 0 | Unsure: `redis-timeout`, `timeout` |
| replaced-hung | 768352465 | 21,360 | 3 | 0 | Unsure: `timeout` |
| slow-disk | 889445599 | 27,166 | 2 | 0 | Unsure: `false-calm`, `redis-timeout`, `serves`, `timeout` |
| stampede | 834632085 | 42,977 | 1 | 1 | Unsure: `redis-timeout`, `serves`, `timeout` |
| task-disks | 997416297 | 69,510 | 7 | 0 | Unsure: `redis-timeout`, `timeout` |
| tasks | 687107183 | 85,060 | 7 | 0 | Unsure: `false-calm`, `redis-timeout`, `timeout` |

- The two failures of `watermark` are review-2363. No other check of the data failed.
- In an unsure scene, every violation fell in a period in which the recorder itself was starved. Only the first few of each kind were read, so starvation is their likely cause and not a proven one.
- In *minority*, *power-failover* and *races*, the late calls all came in the first seconds of the load. The recorder measures its own delays only once it has started all its clients, and it had measured none yet,
  though it did all through the rest of those scenes. So the checker most likely called them broken where it should have been unsure. It was not changed, and the verdicts stand.

## Eleven new scenes

Those in which a cell goes back use a simpler load of orders, and start the recorder only afterwards. A scene that does not reach its fault breaks the check `premise`. The self-test does not cover their own checks.

| Scene | The fault | What it demands |
| --- | --- | --- |
| directory-many | A home drops nine backfills. The directory goes back, and counts past the home's revisions in abandoned failovers (review-2100). | Every job is kept, and every order is kept or listed. |
| forgotten-home | After the same, with one abandoned failover, the home goes back to the forgotten history. An odd seed first gives it new leaders (review-2101). | The jobs from before the home's restore are kept, and the orders that waited are kept or listed. |
| restored-alone | A home goes back to a time with no standby, and is cut off. | What it then accepts is kept. |
| restore-undone | A restore with the clocks set back is undone, and the silent standby is replaced (review-1901). | The orders that waited are kept or listed. |
| former-learner | A node freezes as a learner in the last step of a move off it, and the range loses its three disks (review-1961). The logs must show each step. | Trusts bring back all that was acknowledged until 2 s before. |
| new-learner | The voters lose their disks just after a new learner has installed its snapshot. | Trusts bring back all from before the move. |
| long-drain | A drain under load, across a round trip of 0.8 s (review-2061). | It ends within 150 s. |
| narrow-drain | A drain of many ranges, on saturated links that then widen. It does not measure the rate of review-1045. | The same. |
| three-lost | Two cells each lose three of ten storage nodes (review-1780). | No task ends. |
| lossy-dead | The kernel drops 10% of one node's packets, and another node dies (review-1860). | No range stalls for over 300 ms. |
| mid-move | The directory dies while a span is frozen (suspects-10). | Every key is served. |

### Before the fixes, at 73966f1b

These are all the runs that ended, including those of early versions of the scenes. Others were stopped, because a scene was wrong or too many ran at once. One run of *rebuild* (seed 274857979) was ok.

| Scene | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- |
| directory-many | 440874578 | 11,024 | 8 | 3 | **Broken**: `figures`, `premise` |
| directory-many | 546403785 | 18,176 | 33 | 2 | **Broken**: `job-dropped` |
| forgotten-home | 401287901 | 7,432 | 14 | 2 | Unsure: `timeout` |
| forgotten-home | 597415376 | 12,669 | 14 | 2 | ok |
| forgotten-home | 42756 | 19,373 | 14 | 2 | **Broken**: `job-dropped` |
| forgotten-home | 39071 | 18,202 | 15 | 2 | **Broken**: `job-dropped` |
| former-learner | 575015028 | 25,123 | 5 | 0 | **Broken**: `false-alarm`, `lost`, `recovers`, `unreadable` |
| former-learner | 507008187 | 26,703 | 4 | 0 | **Broken**: `false-alarm`, `lost`, `recovers`, `unreadable` |
| long-drain | 819344130 | 822,704 | 1 | 0 | **Broken**: `streams` |
| long-drain | 835641137 | 194,982 | 1 | 0 | **Broken**: `recovers`, `streams` |
| lossy-dead | 549132538 | 26,803 | 2 | 0 | Unsure: `redis-timeout`, `serves`, `timeout` |
| lossy-dead | 877160194 | 60,640 | 2 | 0 | **Broken**: `serves` |
| mid-move | 192523862 | 146,583 | 9 | 0 | **Broken**: `serves` |
| narrow-drain | 220499490 | 439,210 | 6 | 0 | Unsure: `recovers`, `streams`, `timeout` |
| narrow-drain | 13184949 | 169,161 | 6 | 0 | ok |
| new-learner | 392852922 | 8,562 | 4 | 0 | **Broken**: `false-alarm`, `lost`, `recovers`, `unreadable` |
| restore-undone | 986503711 | 13,736 | 12 | 1 | **Broken**: `premise` |
| restore-undone | 858468844 | 14,015 | 12 | 1 | ok |
| restore-undone | 351839409 | 19,372 | 12 | 1 | ok |
| restore-undone | 912128627 | 17,473 | 12 | 1 | Unsure: `timeout` |
| restore-undone | 781439762 | 16,316 | 12 | 1 | **Broken**: `lost` |
| restored-alone | 37144 | 11,227 | 7 | 2 | **Broken**: `job-dropped` |
| restored-alone | 49627 | 11,516 | 7 | 2 | **Broken**: `job-dropped` |
| three-lost | 538186954 | 36,191 | 1 | 0 | ok |
| three-lost | 508333178 | 72,071 | 2 | 0 | Unsure: `not-dead` |

- Early versions missed their bugs: the first four runs of *restore-undone*, the first two of *forgotten-home*, and the first of *directory-many* and of *three-lost*. In that run of *directory-many*, a failover that should have been abandoned went through, unrecorded.
- The last versions lost 400 orders that had waited in *restore-undone*, 10 jobs in *directory-many*, and 8 and 10 jobs in *forgotten-home*. Ranges stayed unreadable in both scenes about learners, where `false-alarm` objects to a true report.
- *three-lost* was unsure, but its record shows all nine tasks of the service ended for 16 s. *lossy-dead* stalled for 3.1 s. The drain of *long-drain* did not end.
- The loads of *long-drain* and *narrow-drain* were lowered after their first runs, which starved the machine. *long-drain* still showed its bug.

### After the fixes

*backlog* and *clocks* were played again on the seeds that had shown review-2363. Neither broke `watermark`.

| Scene | Commit | Seed | Calls | Faults | Failovers | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| backlog | 1346c3a4 | 401343639 | 71,004 | 5 | 1 | **Broken**: `redis-timeout`, `serves`, `timeout` |
| clocks | 1346c3a4 | 905296485 | 134,726 | 21 | 1 | Unsure: `redis-timeout`, `serves`, `timeout` |
| directory-many | 5255f19f | 24701608 | 17,078 | 33 | 2 | ok |
| forgotten-home | 5255f19f | 43726 | 6,569 | 14 | 2 | Unsure: `redis-timeout`, `timeout` |
| forgotten-home | 5255f19f | 9635 | 4,336 | 15 | 2 | Unsure: `timeout` |
| former-learner | 1346c3a4 | 981176132 | 20,617 | 7 | 0 | ok |
| long-drain | 1346c3a4 | 945398675 | 96,238 | 1 | 0 | Unsure: `timeout` |
| lossy-dead | 1346c3a4 | 188729571 | 62,141 | 2 | 0 | Unsure: `serves` |
| lossy-dead | 1346c3a4 | 188729571 | 85,583 | 2 | 0 | ok |
| mid-move | 1346c3a4 | 830185742 | 233,815 | 9 | 0 | **Broken**: `premise`, `serves` |
| new-learner | 1346c3a4 | 1031900647 | 16,637 | 5 | 0 | ok |
| restore-undone | 1346c3a4 | 733425221 | 19,920 | 12 | 1 | ok |
| restored-alone | 1346c3a4 | 456774575 | 4,310 | 7 | 2 | **Broken**: `timeout` |
| three-lost | 1346c3a4 | 1062445455 | 77,232 | 2 | 0 | ok |

No check of the data failed, and every scene about lost data proved its premise. The restored home of *restored-alone* accepted no job. *forgotten-home* ran before that fix, and still lost the 27 jobs that its restored home accepted, which it only reports.
The late calls of *backlog* and *restored-alone* all began before the recorder had measured any delay, as above. The stalls of *backlog* that were read began then too.

- The drain of *long-drain* ended after 58 s.
- *lossy-dead* was unsure, with a stall of 1.3 s on the starved machine. In the one replay that the procedure allows, alone, the recorder never waited, and the longest stall was 137 ms.
- *mid-move* still shows suspects-10, in its second round. Its first round missed its premise: the spans had moved before the scene's watcher saw the freeze.

## The self-test

It **failed** for one of its 54 checks: `both-pools` did not notice its planted fault. That fault moves the start of one lent task earlier, so it shows only if a batch task had run on the same node before.
That is the likely cause, but it was not confirmed. So this run's pass of `both-pools` is weak evidence.

## What was not played

*narrow-drain* after the fixes, the second case of each scene about learners, the 16 further scenes of the last check, whose code was lost, and the simulations. Of the 33 scenes, only *backlog* and *clocks* were played at a commit after a84b4993.
