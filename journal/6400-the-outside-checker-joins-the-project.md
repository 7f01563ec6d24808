# The outside checker joins the project, and checks the merge

- Date: 2027-01-10. Status: current.
- Repeat: `checker/run /tmp/checks SCENE:SEED`. A seed repeats the faults, but not the timing.

## The problem
The merge had been through only four of the checker's 60 scenes. The checker lay outside the repository, so its last extensions had been lost, and no scene checked what journals 6010 to 6151 promise.

## What it found
**No run lost an acknowledged write beyond what a failover or an adoption stated.** All 60 scenes ran at 26e3e1b0.

| Finding | Scene | State |
| --- | --- | --- |
| A home went back while its standby started cold. Status advised a failover that was refused for ever, with the hint to wait for a home that was up. 8defe093 keeps this scene. | restore-standby-lost | Fixed in 46ca0b5c, where the same seed passes. |
| With keepers, a plain crash in mid failover made salvages list 377 writes that the home had kept, and entries with no key. `--forget` exited 0 and left them. | keeper-failover | The same seed passes at 46ca0b5c. Keepers were behind their build tag. |
| With a keeper, a remote read may lack a write that waited, within its stated lag. | keeper-\* | By design. The checker now waits for the watermark there. |
| After every key of a full cell was deleted, all three stores stayed at 332 MB, and writes were refused for over 90 s. The machine was starved before that, but not at its end. | full-deletes | **Not explained.** Three more runs passed, in 12 to 46 s. In two of them one node had freed nothing by then. 8defe093 passed its one run in 16 s. |
| `unaided` | power-dead-voter, power-dead-cell | records-6 and records-12, as at 8defe093. |

## Where the checker was wrong
| Alarm | Cause | Change |
| --- | --- | --- |
| carts-chaos: `figures` | Gob drops a pointer to zero, so a status's loss of 0 became unknown in the record. A lag of 0 was lost in the same way, and went unchecked. | Statuses are kept as JSON. |
| upgrade-8defe093: `restore` | The restore was killed after it had printed its success, and its repeat was refused. The backup compared right when it was restored again. | A restore that says it is done counts as done, and is compared. |
| upgrade-\*: `serves` | The new Go client met old nodes, which the changelog rules out. | The load uses each release's own client, which must then go on working after the upgrade. |
| command-dies: `recovers` | A slow scene took the directory's event for the command's, and killed the whole directory. | It skips those events. |
| restore-backfill: `lost` | A span was handed to a cell that then went back. The adoption named it, and the salvages listed the writes. | Such writes are held to the rules for a cell that went back. |
| clocks-start-ahead: `clock` | A call that times out gives its queue's last refusal, which was of another call's dated id. | That is allowed while a cell is ahead. |
| standby-cold: `reports`; salvage-overflow: `invalid` | First drafts: one restored a cell that was no standby, and the other added 0. | The scenes were corrected. |

**Two of those hid behind `unsure`.** We took them for starvation until a quieter run broke, or the record was read. An unsure `serves` or `recovers` must be read, or played again.

## The copy
| Option | |
| --- | --- |
| A package of the main module | Nothing but care would keep it from using the product's own checkers. |
| A module under Cellstone's path, like `bench` | Go would still let it import `internal`. |
| **A module with a path of its own** | The compiler enforces it. |

Its one package became four, and its longest functions were split. On all 60 records, the copy gave each check the same count and verdict as the original, apart from checks that it adds.
For a salvage we first meant to judge the slots, but nothing shows whether a failover dropped a slot's write. A voucher rides in a ledger's transaction, whose row does show it.

Each of the 86 checks noticed a fault that was planted in real records. The unit tests plant 38 of them in a small made-up one.

## Every run
The machine has 32 cores, and was shared. The load is its average at the scene's end, and includes idle-class work and the scenes' own waiting threads.
The first scenes shared four cores, two or three at a time, which was too few: the recorder waited up to 116 s for a core. Later ones had twelve.
`unsure` means that only time limits were missed while the recorder was starved. Every check of an answer still held.

### The original checker
The operator of restore-standby-lost was stuck, so after its alarms we gave the failover `--accept-unknown-loss` by hand. No write that had waited was dropped.

| Scene | Seed | Commit | Load | Result |
| --- | --- | --- | --- | --- |
| backlog | 63876255 | 26e3e1b0 | 295 | unsure: `redis-timeout`, `serves`, `timeout` |
| backups | 845793211 | 26e3e1b0 | 367 | ok |
| calm | 49271444 | 26e3e1b0 | 328 | unsure: `timeout` |
| carts-chaos | 594374722 | 26e3e1b0 | 79 | broken: `figures` |
| carts-failover | 855170492 | 26e3e1b0 | 90 | ok |
| carts-power | 430839432 | 26e3e1b0 | 94 | ok |
| cell-chaos | 156748744 | 26e3e1b0 | 328 | unsure: `timeout` |
| chaos | 416480683 | 26e3e1b0 | 401 | unsure: `redis-timeout`, `timeout` |
| clocks | 416250695 | 26e3e1b0 | 401 | unsure: `redis-timeout`, `serves`, `timeout` |
| command-dies | 745508190 | 26e3e1b0 | 380 | unsure: `recovers`, `redis-timeout`, `timeout` |
| cut-link | 443562938 | 26e3e1b0 | 363 | unsure: `timeout` |
| damage | 419207770 | 26e3e1b0 | 304 | ok |
| dark-table | 394671356 | 26e3e1b0 | 373 | ok |
| directory | 111567712 | 26e3e1b0 | 395 | ok |
| failover | 775748919 | 26e3e1b0 | 119 | unsure: `redis-timeout`, `timeout` |
| failover | 775748919 | 26e3e1b0 | 178 | unsure: `redis-timeout`, `serves`, `timeout` |
| feed-chaos | 296219193 | 26e3e1b0 | 86 | ok |
| former-members | 704437987 | 26e3e1b0 | 300 | ok |
| full-and-cut | 712408719 | 26e3e1b0 | 374 | unsure: `timeout` |
| full-deletes | 26145603 | 26e3e1b0 | 397 | broken: `recovers` |
| full-deletes | 7002 | 26e3e1b0 | 163 | ok |
| full-deletes | 26145603 | 26e3e1b0 | 131 | ok |
| full-disks | 330700114 | 26e3e1b0 | 357 | ok |
| full-drain | 236801732 | 26e3e1b0 | 383 | ok |
| hung-leader | 628368342 | 26e3e1b0 | 354 | ok |
| lag-limit | 12822768 | 26e3e1b0 | 395 | ok |
| loans | 753882291 | 26e3e1b0 | 328 | unsure: `timeout` |
| metadata | 444187895 | 26e3e1b0 | 393 | ok |
| minority | 792437718 | 26e3e1b0 | 366 | ok |
| move-backlog | 951290668 | 26e3e1b0 | 333 | unsure: `timeout` |
| move-lag | 8675256 | 26e3e1b0 | 331 | ok |
| new-table | 283097791 | 26e3e1b0 | 373 | ok |
| old-disks | 357489454 | 26e3e1b0 | 363 | ok |
| pauses | 152634180 | 26e3e1b0 | 319 | ok |
| power | 885293046 | 26e3e1b0 | 400 | unsure: `timeout` |
| power-dead-cell | 1005459866 | 26e3e1b0 | 255 | broken: `unaided` |
| power-dead-voter | 996124499 | 26e3e1b0 | 359 | broken: `unaided` |
| power-failover | 910495112 | 26e3e1b0 | 364 | ok |
| power-fleet | 689911667 | 26e3e1b0 | 305 | unsure: `redis-timeout`, `timeout` |
| races | 227820988 | 26e3e1b0 | 380 | unsure: `timeout` |
| rebuild | 298682162 | 26e3e1b0 | 408 | ok |
| replaced | 255285366 | 26e3e1b0 | 382 | ok |
| replaced-hung | 1031767536 | 26e3e1b0 | 388 | ok |
| restart-beside-dead | 282173713 | 26e3e1b0 | 400 | unsure: `timeout` |
| restore-adopt | 27195580 | 26e3e1b0 | 247 | unsure: `redis-timeout`, `timeout` |
| restore-adopt-hasty | 117271510 | 26e3e1b0 | 243 | unsure: `redis-timeout`, `timeout` |
| restore-adopt-unseen | 934672703 | 26e3e1b0 | 269 | unsure: `redis-timeout`, `timeout` |
| restore-directory | 639731839 | 26e3e1b0 | 362 | unsure: `timeout` |
| restore-failover | 440941442 | 26e3e1b0 | 249 | unsure: `redis-timeout`, `serves`, `timeout` |
| restore-standby | 370262788 | 26e3e1b0 | 339 | ok |
| restore-standby-lost | 175817771 | 26e3e1b0 | 376 | broken: `advice`, `back-deletes`, `recovers` |
| slow-disk | 373943869 | 26e3e1b0 | 393 | ok |
| split-backlog | 709726537 | 26e3e1b0 | 356 | unsure: `timeout` |
| stampede | 146898800 | 26e3e1b0 | 334 | ok |
| standing-order | 430699217 | 26e3e1b0 | 117 | unsure: `serves`, `timeout` |
| standing-order | 430699217 | 26e3e1b0 | 178 | unsure: `redis-timeout`, `timeout` |
| task-disks | 827099646 | 26e3e1b0 | 330 | ok |
| tasks | 119728560 | 26e3e1b0 | 345 | ok |
| trust-minority | 893415072 | 26e3e1b0 | 372 | unsure: `timeout` |
| upgrade-4cc6361b | 377394401 | 26e3e1b0 | 291 | unsure: `redis-timeout`, `serves`, `timeout` |
| upgrade-8ccf7e51 | 724815429 | 26e3e1b0 | 284 | unsure: `redis-timeout`, `serves`, `timeout` |
| upgrade-8defe093 | 479373588 | 26e3e1b0 | 348 | broken: `restore` |
| wait-alone | 826842810 | 26e3e1b0 | 332 | ok |
| wait-lag | 454455824 | 26e3e1b0 | 333 | ok |

### The copy
`+keepers` is a build with that tag. A first draft of salvage-overflow, with rows of 2 KiB, never settled on starved cores, and was stopped unchecked (seed 628539997).

| Scene | Seed | Commit | Load | Result |
| --- | --- | --- | --- | --- |
| backlog | 15649850 | 26b63893 | 247 | ok |
| backup-ids | 692730432 | 26e3e1b0 | 391 | ok |
| backup-ids | 324474299 | 26b63893 | 258 | ok |
| calm | 601415554 | 26b63893 | 253 | ok |
| carts-chaos | 425786273 | 46ca0b5c | 243 | ok |
| carts-failover | 1037025066 | 26b63893 | 164 | ok |
| carts-power | 2664213822 | 46ca0b5c | 199 | ok |
| clocks | 336590952 | 26b63893 | 268 | ok |
| clocks-alone | 300510041 | 26e3e1b0 | 207 | ok |
| clocks-alone | 344145558 | 26b63893 | 247 | ok |
| clocks-start-ahead | 1039495955 | 26e3e1b0 | 234 | broken: `clock` |
| clocks-start-ahead | 1057821384 | 85507de8+keepers | 371 | unsure: `timeout` |
| clocks-start-ahead | 469930688 | 46ca0b5c | 162 | ok |
| clocks-step | 677021913 | 26e3e1b0 | 362 | ok |
| clocks-step | 784755811 | 46ca0b5c | 173 | ok |
| command-dies | 1049562297 | 26b63893 | 175 | ok |
| cut-link | 874578627 | 46ca0b5c | 102 | ok |
| drop-table | 783990275 | 26e3e1b0 | 284 | ok |
| drop-table | 739625666 | 26b63893 | 152 | ok |
| durable-chaos | 743724868 | 144cc69f | 400 | ok |
| durable-failover | 325218924 | 144cc69f | 388 | ok |
| durable-failover | 108627993 | 26b63893 | 157 | ok |
| failover | 998244105 | 26b63893 | 275 | ok |
| feed-chaos | 475347839 | 26b63893 | 160 | ok |
| full-and-cut | 742814687 | 46ca0b5c | 132 | ok |
| full-deletes | 26145603 | 26b63893 | 209 | ok |
| keeper-carts | 788036936 | 85507de8+keepers | 332 | ok |
| keeper-chaos | 180503774 | 85507de8+keepers | 400 | broken: `standby-copy`, `standby-ttl` |
| keeper-chaos | 467131693 | 85507de8+keepers | 357 | unsure: `timeout` |
| keeper-chaos | 180503774 | 46ca0b5c+keepers | 250 | ok |
| keeper-failover | 1032002085 | 85507de8+keepers | 329 | broken: `salvage`, `standby-copy`, `standby-ttl` |
| keeper-failover | 1032002085 | 46ca0b5c+keepers | 193 | ok |
| keeper-outage | 485050636 | 85507de8+keepers | 307 | broken: `standby-copy`, `standby-ttl` |
| keeper-outage | 485050636 | 46ca0b5c+keepers | 202 | ok |
| loans | 1016309289 | 26b63893 | 247 | ok |
| per-cell | 750805216 | 144cc69f | 356 | ok |
| per-cell | 180945423 | 46ca0b5c | 175 | ok |
| power | 341931512 | 46ca0b5c | 112 | ok |
| power-fleet | 565661543 | 46ca0b5c | 164 | ok |
| races | 1733122033 | 46ca0b5c | 209 | ok |
| restart-beside-dead | 754811649 | 46ca0b5c | 172 | ok |
| restore-adopt | 501920628 | 26b63893 | 149 | ok |
| restore-adopt-unseen | 707405861 | 46ca0b5c | 166 | ok |
| restore-backfill | 2628613252 | 26b63893 | 227 | broken: `lost` |
| restore-backfill | 186684154 | 46ca0b5c | 191 | ok |
| restore-directory | 736662940 | 46ca0b5c | 174 | ok |
| restore-failover | 179200168 | 26b63893 | 272 | ok |
| restore-standby-lost | 175817771 | 46ca0b5c | 159 | ok |
| salvage-overflow | 321355254 | 144cc69f | 376 | broken: `invalid` |
| salvage-overflow | 946535732 | 85507de8+keepers | 357 | ok |
| salvage-overflow | 255652264 | 26b63893 | 169 | ok |
| split-backlog | 812358444 | 46ca0b5c | 142 | ok |
| standby-cold | 1053233615 | 26e3e1b0 | 351 | broken: `reports` |
| standby-cold | 3224318435 | 144cc69f | 366 | unsure: `redis-timeout`, `timeout` |
| standby-cold | 72286755 | 26b63893 | 178 | ok |
| standing-order | 414305005 | 26b63893 | 174 | ok |
| trust-minority | 100147008 | 46ca0b5c | 166 | ok |
| upgrade-4cc6361b | 150257156 | 46ca0b5c | 170 | ok |
| upgrade-8ccf7e51 | 126221342 | 46ca0b5c | 173 | ok |
| upgrade-8defe093 | 604797113 | 26b63893 | 176 | broken: `serves` |
| upgrade-8defe093 | 168710960 | 46ca0b5c | 170 | ok |
| wait-alone | 726897887 | 26b63893 | 131 | ok |
| wait-lag | 391624599 | 26b63893 | 131 | ok |

## What remains
- Four scenes were unsure, and were not played again: chaos, cell-chaos, move-backlog and restore-adopt-hasty.
- No scene has a failover to a kept standby, a full keeper, restored disks beside keepers, a route round a cut link, or the jobs in a salvage.
- Only the failed cell's first salvage is checked for kept writes. Those of the other cells were read by hand.
- Carts are sold only through JSON. [COVERAGE.md](../checker/COVERAGE.md) has the rest.
