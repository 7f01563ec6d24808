# The last checks of this release

## The soak
`scripts/soak --only simulations` ran for 17 minutes at `8eb93c0d`, from seed 971836199513. Of 5,103 new seeds, 5,099 passed. Each failure was a fault of the system, and none lost a write.

| Simulation | Seed | Cause | Now |
| --- | --- | --- | --- |
| Fleet | 971836199533 | After a cut-off of zero, a next standby's salvage listed all its rows as dropped. | Fixed, but for [two relatives](bugs/7100-the-salvage-of-an-unfinished-copy.md) |
| Feed | 971836201063 | Records made while the time was in doubt were dated too early, and trimmed at once. | Fixed |
| Carts | 971836203238 | A repair waited for a lost standby, whose cell could not be forgotten during a repair. | Fixed, but for repair-1 |
| Cell | 971836203506 | A node lost power before its log's first sync, and took that log for lost. | Open, as first-sync-1 |

The soak was not repeated after those fixes.

## The outside checker
All 108 scenes were played on new seeds with the program of `04df6f34`, which has the release's last fix. They recorded 11 million calls, 920 faults and 104 failovers.
**No scene found a lost write or a wrong answer.** 105 were ok, two showed the known outages that they mark, and one missed a time limit. The checker then noticed each of the 65 faults that it planted in those records.

- **`many-ranges` broke `unaided`:** its keys served after 95 s, where it allows 90. It pins three nodes to one core, and we ran 13 scenes at once, so other fleets used that core too.
  We replayed it with priority over them. The same seed then stalled for 36 s, and a new one for 30 s. So we put the miss down to the shared core, though we did not measure the nodes' share of it.
- **The three scenes of upgrades did not build.** They compile the recorder with a released Go client, and newer loads had come to need today's. A build tag now leaves those loads out, and the three were played after that.
- No scene covers several nodes on a machine, preemption, quotas, releases, scaling or schedules. [7040](7040-an-independent-test-of-shared-machines-and-quotas.md) and [6751](6751-a-trial-of-the-elastic-computer.md) tested those by hand.

| Scene | Seed | Calls | Faults | Failovers | Result |
| --- | --- | --- | --- | --- | --- |
| backlog | 808305443 | 212,291 | 5 | 1 | ok |
| backup-ids | 416360771 | 38,477 | 1 | 0 | ok |
| backups | 437831161 | 72,481 | 2 | 0 | ok |
| calm | 458060616 | 178,018 | 11 | 0 | ok |
| carts-chaos | 140817799 | 118,378 | 17 | 1 | ok |
| carts-clocks | 292817423 | 35,802 | 7 | 1 | ok |
| carts-failover | 770663216 | 98,629 | 6 | 2 | ok |
| carts-power | 246374051 | 87,234 | 13 | 1 | ok |
| catch-up | 773097055 | 135,532 | 27 | 3 | ok |
| cell-chaos | 162453216 | 292,727 | 21 | 0 | ok |
| chaos | 863884237 | 287,324 | 18 | 2 | ok |
| clocks-alone | 471591704 | 33,956 | 12 | 0 | ok |
| clocks-behind | 611233758 | 60,903 | 6 | 1 | ok |
| clocks-start-ahead | 768830916 | 54,241 | 6 | 0 | ok |
| clocks-step | 129005122 | 47,382 | 5 | 0 | ok |
| clocks | 681206950 | 196,009 | 20 | 1 | ok |
| command-dies | 328203991 | 156,502 | 7 | 2 | ok |
| cut-link | 627231507 | 204,346 | 4 | 0 | ok |
| damage | 404055813 | 159,574 | 9 | 0 | ok |
| dark-table | 172987110 | 58,035 | 2 | 1 | ok |
| directory | 875215674 | 202,492 | 5 | 1 | ok |
| drop-table | 473824591 | 22,559 | 3 | 0 | ok |
| durable-chaos | 909430290 | 75,301 | 20 | 2 | ok |
| durable-failover | 705934825 | 59,170 | 6 | 2 | ok |
| durable-moves | 211986108 | 93,355 | 6 | 3 | ok |
| durable-plain | 608435854 | 39,214 | 4 | 2 | ok |
| durable-twice | 374975460 | 83,027 | 7 | 4 | ok |
| failover | 968668626 | 252,929 | 5 | 1 | ok |
| feed-chaos | 20792409 | 105,270 | 13 | 2 | ok |
| former-members | 830498440 | 126,869 | 6 | 0 | ok |
| full-and-cut | 1013330941 | 216,491 | 4 | 0 | ok |
| full-deletes | 482636491 | 68,255 | 2 | 0 | ok |
| full-disks | 767509768 | 315,401 | 6 | 0 | ok |
| full-drain | 265235430 | 248,378 | 2 | 0 | ok |
| full-slow | 579563749 | 35,528 | 2 | 0 | ok |
| hung-leader | 19816063 | 77,856 | 3 | 0 | ok |
| ids-chaos | 427767704 | 57,833 | 22 | 1 | ok |
| ids-damage | 837786299 | 262,222 | 9 | 0 | ok |
| ids-power | 37527785 | 75,171 | 27 | 0 | ok |
| keeper-beside | 585872376 | 218,464 | 17 | 7 | ok |
| keeper-carts | 797514698 | 54,005 | 4 | 2 | ok |
| keeper-chaos | 648526530 | 93,843 | 24 | 1 | ok |
| keeper-clocks | 918241201 | 55,525 | 9 | 3 | ok |
| keeper-cold-home | 822483328 | 52,243 | 6 | 2 | ok |
| keeper-failover | 280534097 | 82,477 | 8 | 3 | ok |
| keeper-full | 227130706 | 79,650 | 6 | 2 | ok |
| keeper-gap | 195682386 | 59,296 | 12 | 0 | ok |
| keeper-hasty | 985362627 | 72,062 | 19 | 6 | ok |
| keeper-not-whole | 859221792 | 39,240 | 5 | 1 | ok |
| keeper-order | 622817452 | 108,131 | 10 | 2 | ok |
| keeper-outage | 905355046 | 36,854 | 3 | 0 | ok |
| keeper-power | 979613476 | 80,192 | 12 | 3 | ok |
| keeper-prompt | 536291883 | 56,216 | 16 | 0 | ok |
| keeper-replaced | 866697712 | 95,477 | 5 | 2 | ok |
| keeper-restored | 522600559 | 36,417 | 14 | 1 | ok |
| keeper-second-fault | 714609163 | 87,149 | 12 | 4 | ok |
| keeper-switch | 877243816 | 78,938 | 6 | 2 | ok |
| lag-limit | 61047599 | 184,449 | 3 | 0 | ok |
| loans | 264399598 | 96,806 | 4 | 0 | ok |
| many-ranges | 606070756 | 25,717 | 1 | 0 | **broken: `unaided`** |
| metadata | 553914185 | 121,549 | 2 | 0 | ok |
| minority | 761077636 | 277,543 | 10 | 0 | ok |
| move-backlog | 31355866 | 88,084 | 3 | 1 | ok |
| move-lag | 1038287781 | 120,550 | 6 | 0 | ok |
| new-table | 580765311 | 136,222 | 2 | 0 | ok |
| old-disks | 410245289 | 138,068 | 15 | 0 | ok |
| orders | 427499501 | 22,370 | 9 | 1 | ok |
| pauses | 188008029 | 177,104 | 8 | 0 | ok |
| per-cell | 624308713 | 30,135 | 2 | 1 | ok |
| power-dead-cell | 158958816 | 80,878 | 5 | 1 | known: records-12 |
| power-dead-voter | 107829374 | 46,968 | 3 | 0 | known: records-6 |
| power-failover | 32436619 | 90,108 | 4 | 1 | ok |
| power-fleet | 1063839048 | 50,256 | 15 | 0 | ok |
| power | 728457673 | 157,328 | 18 | 0 | ok |
| races | 49586221 | 191,430 | 5 | 4 | ok |
| rebuild | 11124371 | 109,417 | 1 | 0 | ok |
| renewals | 297575473 | 31,767 | 28 | 1 | ok |
| replaced-hung | 135655772 | 30,268 | 3 | 0 | ok |
| replaced | 520809065 | 69,326 | 4 | 0 | ok |
| restart-beside-dead | 182645076 | 59,158 | 6 | 0 | ok |
| restore-adopt-hasty | 197652842 | 82,932 | 12 | 0 | ok |
| restore-adopt-unseen | 372470029 | 90,948 | 5 | 0 | ok |
| restore-adopt | 264654056 | 52,521 | 3 | 0 | ok |
| restore-backfill | 234039755 | 51,108 | 6 | 0 | ok |
| restore-directory | 605785099 | 91,473 | 11 | 2 | ok |
| restore-failover | 620086452 | 49,286 | 4 | 1 | ok |
| restore-standby-lost | 814806646 | 60,792 | 5 | 1 | ok |
| restore-standby | 242984185 | 109,744 | 8 | 2 | ok |
| salvage-forget | 367531160 | 47,891 | 9 | 2 | ok |
| salvage-overflow | 469305809 | 107,840 | 8 | 2 | ok |
| slow-disk | 501092323 | 54,735 | 2 | 0 | ok |
| split-backlog | 147292616 | 36,521 | 2 | 0 | ok |
| splits-power | 112921210 | 212,852 | 24 | 0 | ok |
| stampede | 671181631 | 197,185 | 1 | 1 | ok |
| standby-cold | 40659579 | 76,746 | 16 | 2 | ok |
| standing-order | 879255091 | 92,923 | 8 | 1 | ok |
| sweep | 227422440 | 59,409 | 8 | 0 | ok |
| task-disks | 214980779 | 67,666 | 7 | 0 | ok |
| tasks | 527889814 | 80,743 | 7 | 0 | ok |
| trust-minority | 936406806 | 83,528 | 6 | 0 | ok |
| upgrade-4cc6361b | 15411233 | 51,589 | 4 | 1 | ok |
| upgrade-8ccf7e51 | 787740183 | 54,125 | 4 | 1 | ok |
| upgrade-8defe093 | 158387143 | 52,651 | 4 | 1 | ok |
| wait-alone | 652875549 | 111,713 | 2 | 1 | ok |
| wait-lag | 776843626 | 15,324 | 2 | 1 | ok |
| word-late | 1016444107 | 41,551 | 5 | 0 | ok |
| word-old-disks | 1224350 | 285,998 | 39 | 0 | ok |
| word-power | 940436318 | 54,968 | 12 | 0 | ok |
