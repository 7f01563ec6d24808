# An independent check of the rules for restores

[3000](3000-what-has-lost-its-memory-waits.md) changed what a cell does after it restarts. So an independent check recorded what clients sent and got back while real processes failed under load,
and held that record to each promise. Its checker is not part of this repository. It uses only the public client, the protocols and the command line.

**At commit `b5267eac`, all 38 scenes passed on fresh seeds,** with 6.4 million calls, 267 faults and 20 failovers. No scene was repeated after a failure. Each of the 56 checks also noticed a fault that was planted in a record.
[3175](3175-two-cells-store-an-adoption.md) landed during the run, so seven scenes about restores and restarts ran again at `5da1a710`, on new seeds, and passed.

## What is newly promised, and what checked it

| Promise | Added scene | What it does |
| --- | --- | --- |
| A home that is behind its standby answers nothing. Status and the client's error say why, and a failover ends the wait. | went-back | A cell is restored with every link up. It must answer nothing for 20 s while the other cells serve, and is then failed over and back. |
| `cell adopt` is refused until the standbys have compared. A write that reached a standby is listed. | adopt | A restored cell is first cut from its standbys and then reconnected, and must answer nothing for 30 s. It is adopted twice, and both standbys are salvaged. Of 1,202 acknowledged writes that were undone, 1,195 had certainly reached a standby, and all of those were listed. |
| The fence holds through a restore of any two parties. | restored-pair | After a failover, the old home and the directory are restored, and reach only each other. The old home must answer nothing, the others must serve, and that directory must refuse a failover. |
| A power cut needs no operator. A cold directory waits for a silent cell until a vouch. | blackout | All 18 storage and directory nodes lose what they had not synced, on real file systems, four times. Writes came back 2 to 3 s after the restart command began, on a busy machine. The last time one cell stays down, and nothing may answer before `cell vouch` and a failover. |
| A failover that one cell answers needs `--others-stopped`. | no-witness | Two cells of three die. The failover must be refused with `no_witness`, and succeed with the flag. |
| A failed condition reports the value that it found. | All | That value is now part of the registers' linearizability check, in transactions through Go, gRPC and JSON. went-back checks a single put from the command line. |

**Not checked:** `node trust`, with or without `--adopt`; checkpoints and `node salvage`; `cell forget`; the admission of a new cell; `cell adopt --others-stopped`; the upgrade;
and the aim that a power cut costs at most a second more, since a stall counts here only from 6 s.

## Replaced expectations

There are none. No existing scene demands service in one of the double faults, or needs a new flag, so all 33 ran as they were.

The checker had never seen a whole cell restored. It gained three allowances, none of which an existing scene can reach:

- An adoption may undo the writes that came after the disks were saved, and no others. A salvage must list each one that waited for the standby, was read there, or was older than a stated lag.
- A standby whose whole cell was restored may have less than it showed, or than status stated, before the restore. The lag that a remote read itself states must still be true, and one client's reads must still not go backward.
- In went-back and restored-pair, the salvage of the old home is not compared with what the failover dropped, because the restore has erased those writes.

## What went wrong

Each new scene had a trial on seed 2, on an overloaded machine. One call of restored-pair outlived its timeout there while the recorder itself was waiting for a core, which the checker calls unsure.
The first blackout was wrong: it mounted the disks again while tasks still ran, whose mount namespaces had kept the failed file systems alive, so no node could open its folder. It now kills the batch machines first.
In the real run, replaced was skipped for lack of `nft`, and was played with the same seed once that was installed.

## The scenes

| Scene | Seed at `b5267eac` | Calls | Verdict | Seed and verdict at `5da1a710` |
| --- | --- | --- | --- | --- |
| adopt | 153869731 | 132,912 | ok | 867919972: ok |
| backlog | 51456825 | 173,072 | ok | |
| backups | 837781423 | 84,148 | ok | |
| blackout | 773121742 | 248,554 | ok | 3110543: ok |
| calm | 937896869 | 177,613 | ok | |
| cell-chaos | 279274354 | 292,837 | ok | |
| chaos | 311813787 | 278,565 | ok | |
| clocks | 576770789 | 214,903 | ok | |
| command-dies | 386123886 | 127,459 | ok | |
| cut-link | 144841046 | 204,115 | ok | |
| damage | 98117549 | 158,811 | ok | |
| directory | 810669624 | 196,809 | ok | 810419606: ok |
| failover | 810874374 | 250,370 | ok | |
| former-members | 1003521739 | 141,254 | ok | |
| full-and-cut | 1040691960 | 234,392 | ok | |
| full-disks | 134924748 | 309,673 | ok | |
| full-drain | 17397361 | 251,485 | ok | |
| hung-leader | 859461583 | 105,683 | ok | |
| lag-limit | 346364617 | 185,284 | ok | |
| loans | 305824378 | 119,744 | ok | |
| metadata | 921831865 | 118,100 | ok | |
| minority | 203878190 | 278,584 | ok | |
| new-table | 981957816 | 364,209 | ok | |
| no-witness | 502712932 | 95,559 | ok | 1056336824: ok |
| old-disks | 121973018 | 133,726 | ok | |
| pauses | 666864895 | 209,520 | ok | |
| power | 563611732 | 140,210 | ok | |
| power-failover | 564428003 | 76,956 | ok | 167826240: ok |
| races | 322742432 | 172,420 | ok | |
| rebuild | 680890421 | 140,825 | ok | |
| replaced | 663905176 | 70,575 | ok | |
| replaced-hung | 1033580733 | 33,104 | ok | |
| restored-pair | 105049398 | 159,867 | ok | 519972168: ok |
| slow-disk | 368842666 | 35,396 | ok | |
| stampede | 427345861 | 182,506 | ok | |
| task-disks | 323654421 | 72,966 | ok | |
| tasks | 203336716 | 91,209 | ok | |
| went-back | 157826767 | 111,675 | ok | 541089372: ok |
