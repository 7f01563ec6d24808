# The older scenes are played again

- Repeat: `checker/run /tmp/checks SCENE:SEED`. A seed repeats the faults, but not the timing.

Most of the checker's scenes had not been played since [6400](6400-the-outside-checker-joins-the-project.md), and keepers and sorted runs of request ids came after that.
Somebody who wrote none of the product played those that could best show a loss or a wrong answer. **No run showed one. Most time limits went unjudged, and most scenes were not reached.**

## Every run

Two to five scenes shared four cores, with builds and a drill, and each scene needs four. That was a mistake: 21 of the 28 runs were unsure.
*Starved* is how long the recorder waited for a core, out of the record's length. `unsure` means that only time limits were missed, each while the recorder was starved. No check of an answer failed, where `false-calm` and `cart-serves` count as time limits.
Each run that was starved for under a tenth of its time was ok.

| Scene | Seed | Commit | Starved, s | Result |
| --- | --- | --- | --- | --- |
| backups | 414951016 | c3b5ccc5 | 4 of 71 | ok |
| carts-failover | 841510292 | 22517e15 | 358 of 398 | unsure: `cart-serves`, `redis-timeout`, `timeout` |
| cell-chaos | 549259792 | c3b5ccc5 | 81 of 194 | unsure: `timeout` |
| damage | 351542545 | 22517e15 | 62 of 110 | unsure: `redis-timeout`, `serves`, `timeout` |
| failover | 754532855 | cb3e20fa | 103 of 135 | unsure: `redis-timeout`, `serves`, `timeout` |
| former-members | 113076822 | cb3e20fa | 60 of 86 | unsure: `redis-timeout`, `timeout` |
| full-deletes | 341844347 | cb3e20fa | 141 of 228 | unsure: `redis-timeout`, `timeout` |
| move-lag | 222182342 | c3b5ccc5 | 76 of 138 | unsure: `timeout` |
| old-disks | 904767019 | cb3e20fa | 123 of 176 | unsure: `redis-timeout`, `serves`, `timeout` |
| power | 721680515 | cb3e20fa | 201 of 264 | unsure: `false-calm`, `redis-timeout`, `serves`, `timeout` |
| power-failover | 1053537598 | cb3e20fa | 63 of 107 | unsure: `redis-timeout`, `timeout` |
| races | 1012762592 | 22517e15 | 72 of 135 | unsure: `redis-timeout`, `timeout` |
| replaced | 902437326 | c3b5ccc5 | 0 of 45 | ok |
| restore-adopt | 768044482 | cb3e20fa | 99 of 140 | unsure: `redis-timeout`, `timeout` |
| restore-adopt-hasty | 883387646 | 22517e15 | 53 of 165 | unsure: `timeout` |
| restore-adopt-hasty | 159655187 | c3b5ccc5 | 2 of 113 | ok |
| restore-backfill | 535993436 | 22517e15 | 264 of 301 | unsure: `redis-timeout`, `timeout` |
| restore-directory | 532110458 | cb3e20fa | 227 of 282 | unsure: `redis-timeout`, `timeout` |
| restore-failover | 768662235 | cb3e20fa | 117 of 165 | unsure: `redis-timeout`, `timeout` |
| restore-standby | 1034624446 | cb3e20fa | 137 of 269 | unsure: `redis-timeout`, `timeout` |
| restore-standby-lost | 669662833 | 22517e15 | 368 of 406 | unsure: `redis-timeout`, `timeout` |
| salvage-overflow | 908029753 | cb3e20fa | 344 of 408 | broken: `reports` |
| salvage-overflow | 908029753 | c3b5ccc5 | 13 of 184 | ok |
| standby-cold | 647983147 | cb3e20fa | 136 of 203 | unsure: `redis-timeout`, `serves`, `streams`, `timeout` |
| tasks | 805918864 | c3b5ccc5 | not kept | ok |
| trust-minority | 25592535 | cb3e20fa | 152 of 216 | unsure: `redis-timeout`, `serves`, `timeout` |
| wait-alone | 255528955 | 22517e15 | 85 of 98 | unsure: `redis-timeout`, `serves`, `timeout` |
| wait-lag | 220223036 | c3b5ccc5 | not kept | ok |

- **salvage-overflow broke once.** Its `cell salvage` timed out after 30 s, and the scene took no answer for a wrong one. The next failed too, and the third said `partial`, as demanded, and took 21 s. On cores with room, the same seed's salvages took 9 and 3 s. The scene is unchanged.
- **full-deletes** took writes again within its limit, though it was starved. Its one earlier failure fits [6740](bugs/6740-deletes-that-freed-nothing.md).
- No scene needed a repair. A first try of replaced was skipped for want of `nft`, and per-cell was stopped before its end.

## Promises that no scene checks

Each of P1 to P30 has a check, and [COVERAGE.md](../checker/COVERAGE.md) says what each leaves out. It did not name these, which no scene plays: machines with several processes, preemption, quotas, releases, scaling and schedules.
The drill `elastic` has all but the first, and runs only in the soak test. P17's stalls, P16's 90% and P19's minute are also left to drills.

## Three earlier bugs

[6771](6771-a-replay-and-a-disk-that-stayed-full.md) has the work. We read it and its tests, and ran none of the scripts.

| Bug | State |
| --- | --- |
| stress-1 | Fixed, with `TestAControllerThatMissesOneQuestionAboutItsMajorityIsAskedAgain`. |
| core-7 | Fixed while writes go on, with `TestASnapshotOfLargeValuesDoesNotKeepADiskFull`. With no writes the disk can stay full, which the known issues now say. |
| load-5 | Its soak test has no mark, and fails on one error in three plays. It has still not been played in that form. |

## A second reading of `fb99306b`

It raises the grace of the preemptible filler in the drill `elastic` from 12 to 30 s. **That is stricter.** Notice comes after the fault, so with the whole grace a lost task cannot run again within its target of 30 s.

We planted that bug in `graceTo`. The rerun then took 40.9 s, and the drill exited 1 with `--enforce-targets`. That was on starved cores, and with no control.
The drill's own test does not enforce targets, so it would pass with the bug, before the commit or after. Three unit tests of the scheduler's engine fail with it.

That test was run once with `-race`, and not five times. It played all five scenes, and then reached our limit of 15 minutes while its load was still sending what it had fallen behind with. **So it gave no verdict.**
