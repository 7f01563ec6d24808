# A check of the promises after the first fixes

- Bug: review-860
- Status: fixed
- What happened: an independent review found no lost write in 39 fault scenes, but one client's remote reads go backward after a standby's whole cell is restored.
- Test: `TestRemoteReadsWaitForAStandbyThatWentBack` in `client`; [entry 927](927-remote-reads-went-backward-after-a-restore.md) has the fix
- Found by a random generator: no

An independent review recorded what clients sent and got back while real node processes failed under load, and checked each record against
the promises as they stood at 9fe74d7. It tested commit **ec7584b**, so it says nothing of later commits. Each scene was played once on a fresh seed,
three at a time on 8 cores. An odd seed has TLS. The 39 records hold 5.4 million calls, 260 faults, 16 failovers and 5 restored backups.

| | Broken | Unsure | ok |
| --- | --- | --- | --- |
| The 33 scenes at 9fe74d7 | 19 | 0 | 14 |
| The same 33 at ec7584b | 6 | 15 | 12 |
| Six new scenes at 9fe74d7 | 6 | 0 | 0 |
| The same six at ec7584b | 2 | 1 | 3 |

No record at ec7584b has a lost write, a stale read at a home, two homes, a false salvage list or backup, or two instances of a task.

**The machine was short of cores, so this run is weak evidence about deadlines and stalls.** A scene is *unsure* if only checks that rest on time failed,
and only while the recorder itself was waiting for a core or a disk. Its other checks held. The procedure plays such a scene again alone. That was not done: the first
replay was stopped as it began, and none gave a verdict. The self-test of the checks was not run either. The fixes do not seem to be the cause of the shortage: side by side
under one light load, the nodes used 33.3 s of processor time at 9fe74d7 and 33.4 s at ec7584b. That was measured once.

## Why scenes were broken

| Scene | Cause |
| --- | --- |
| cut-link | Known issues records-K4 (`doors`) and records-K13 (`reports`). |
| full-and-cut | Known issue replication-7, records-K3. Only the half with a hung disk failed. |
| full-drain | Known issue storage-2. |
| hung-leader | Known issue replication-6. |
| slow-disk | Known issue replication-4. |
| command-dies (unsure) | Known issue records-K12: the command waited out its 45 s after its node was paused. Count it as broken. |
| new-table (unsure) | Known issue cells-1: no stream confirmed a write for 14 s. Count it as broken. |
| loans | The checker, by all signs. Six calls outlived their timeout by over 2 s, and those examined began as the load did. The recorder's watch for starvation starts after the load, and its first note is 3.6 s in. It then noted 128 s of starvation. |
| standby-restored, home-restored | A new finding, review-860, below. |

The known issues were matched by their faults and symptoms, and were not traced again. With the two unsure scenes, open bugs break 7 of the 33.

### Remote reads go backward after a standby's cell is restored

One Go client read a count of 27 at a standby. All disks of that cell were then put back from a snapshot, and the same client read 9 there, in the same epoch.
The stated lag was true, and nothing was lost. The client remembers the highest watermark that it has seen, but `rangeQueue.inherit` demands that watermark only
when the standby's place changes. This cause was read from the code, and not confirmed by a patch.

It is a relative of clients-3, and 9fe74d7 has it too. The fault is beyond the assumptions of P5, since every copy in the cell goes back. But
[When a cell goes back](../../docs/concepts/cells.md#when-a-cell-restarts) does not warn of it, and the client has what it needs to refuse such an answer.

## The 33 scenes

| Scene | Seed | Calls | Faults | Failovers | Seconds starved | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| backlog | 784411762 | 170,337 | 5 | 1 | 39 of 161 | ok |
| backups | 354401974 | 92,878 | 2 | 0 | 17 of 118 | ok |
| calm | 956644043 | 194,487 | 11 | 0 | 42 of 165 | Unsure: `timeout` |
| cell-chaos | 783190408 | 154,112 | 16 | 0 | 144 of 222 | Unsure: `redis-timeout`, `timeout` |
| chaos | 606389875 | 120,020 | 15 | 1 | 140 of 229 | Unsure: `redis-timeout`, `timeout` |
| clocks | 456523391 | 191,419 | 19 | 1 | 62 of 205 | Unsure: `redis-timeout`, `timeout` |
| command-dies | 101811597 | 206,744 | 7 | 2 | 47 of 182 | Unsure: `recovers`, `timeout` |
| cut-link | 767379450 | 164,730 | 4 | 0 | 30 of 123 | **Broken**: `doors`, `reports` |
| damage | 373725693 | 130,628 | 9 | 0 | 58 of 128 | Unsure: `timeout` |
| directory | 371391261 | 194,014 | 5 | 1 | 38 of 161 | Unsure: `timeout` |
| failover | 565776111 | 165,235 | 5 | 1 | 61 of 166 | Unsure: `redis-timeout`, `timeout` |
| former-members | 998258841 | 129,223 | 6 | 0 | 0 of 47 | ok |
| full-and-cut | 644837756 | 96,898 | 4 | 0 | 10 of 89 | **Broken**: `serves` |
| full-disks | 786197376 | 302,187 | 6 | 0 | 2 of 126 | ok |
| full-drain | 364170527 | 192,761 | 2 | 0 | 2 of 85 | **Broken**: `serves` |
| hung-leader | 624989891 | 58,635 | 3 | 0 | 2 of 49 | **Broken**: `serves` |
| lag-limit | 644604642 | 180,682 | 3 | 0 | 1 of 94 | ok |
| loans | 570078655 | 104,847 | 4 | 0 | 128 of 201 | **Broken**: `timeout` |
| metadata | 331414171 | 78,353 | 2 | 0 | 54 of 120 | Unsure: `redis-timeout`, `timeout` |
| minority | 845307437 | 252,244 | 10 | 0 | 48 of 175 | Unsure: `redis-timeout`, `timeout` |
| new-table | 104584684 | 131,701 | 2 | 0 | 19 of 103 | Unsure: `streams` |
| old-disks | 260999403 | 133,549 | 15 | 0 | 32 of 139 | Unsure: `timeout` |
| pauses | 239981938 | 160,251 | 8 | 0 | 135 of 206 | Unsure: `redis-timeout`, `timeout` |
| power | 1039107271 | 158,477 | 18 | 0 | 35 of 125 | ok |
| power-failover | 618769428 | 97,299 | 4 | 1 | 4 of 81 | ok |
| races | 135398655 | 149,724 | 5 | 4 | 152 of 226 | Unsure: `redis-timeout`, `timeout` |
| rebuild | 233152497 | 101,883 | 1 | 0 | 29 of 87 | ok |
| replaced | 799443290 | 71,581 | 4 | 0 | 0 of 58 | ok |
| replaced-hung | 473606674 | 32,899 | 3 | 0 | 5 of 33 | ok |
| slow-disk | 792687682 | 34,292 | 2 | 0 | 0 of 57 | **Broken**: `serves` |
| stampede | 97012912 | 182,100 | 1 | 1 | 16 of 116 | ok |
| task-disks | 349192886 | 80,510 | 7 | 0 | 11 of 137 | ok |
| tasks | 721113610 | 122,071 | 7 | 0 | 108 of 238 | Unsure: `timeout` |

## The six new scenes

Each runs under the usual load, and ends by healing every fault and comparing each home with its standby.

- **replaced-reboots.** One cell has three nodes. Kill n2, and replace it with an empty folder at another address. Start the old n2: it must exit, and the replacement
  must live. Pause n3 for 7 s so that it lags. Then freeze n1 and the replacement, restart the old n2 and n3, and read at every node for 10 s.
- **standby-restored.** Of two cells, drain west, so that it holds only standbys. Save its disks, wait 6 to 9 s, and restore them all. Within 4 s, fail west back
  and drain east into it. Move the spans back, and restore west in the same way again. Once the fleet has settled, cut east off, fail it over, salvage and fail back.
- **standby-trust.** Two cells have six nodes each, and west is drained. Of a standby range's three nodes, kill one for 8 s. Then wipe the other two, and start all three.
  Run `node trust` on the one that lagged, and on others while status says that a range waits. At once, fail west back and drain east.
- **home-restored.** There are three cells, and the load's table is kept out of north. Save east's disks, kill it and fail it over. Restore the disks, and start east cut off:
  it must not serve its old keys. Heal and fail back. Then save north's disks, overwrite keys of another table there with `--wait-remote`, and restore the disks with no failover.
  Each such write must be kept, or listed by a standby's salvage, before and after a drain of north. Its standbys must come to hold what it does.
- **directory-trust.** Cut off east with four of the directory's nodes, and fail it over through the other five. Wipe those five, and start them on east's side of the cut.
  Run `node trust` until the directory answers, and keep the load on both sides for 12 s. Heal, salvage and fail back.
- **task-copied-disk.** Pause the busiest batch node while its tasks run on. Start a copy of its disk at another address, kill the old node but not its tasks, and wait 18 s.
  Do that again with a copy from before the node's last restart.

Three of them destroy every copy of some of a standby cell's latest data, and note the moment. What that standby showed, or status said of it, before that moment does not bind
the checks `lag`, `prefix` and `dropped-safe` afterwards. The 33 scenes make no such note, so their checks are unchanged.

At ec7584b:

| Scene | Seed | Calls | Faults | Failovers | Seconds starved | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| directory-trust | 1038345683 | 137,030 | 6 | 1 | 30 of 124 | ok |
| home-restored | 989166543 | 248,980 | 6 | 1 | 37 of 188 | **Broken**: `backward` |
| replaced-reboots | 767792914 | 101,385 | 10 | 0 | 0 of 69 | ok |
| standby-restored | 894564363 | 151,223 | 9 | 1 | 45 of 134 | **Broken**: `backward` |
| standby-trust | 282613903 | 106,490 | 5 | 0 | 49 of 113 | Unsure: `timeout` |
| task-copied-disk | 875082462 | 64,642 | 9 | 0 | 6 of 106 | ok |

At 9fe74d7, to show that they can fail:

| Scene | Seed | Calls | Verdict |
| --- | --- | --- | --- |
| directory-trust | 368373474 | 134,002 | **Broken**: `fence`, `keys`, `linearizable`, `lost`, `redis`, `retry`, `salvage-extra`, `stale`, `ttl` |
| home-restored | 308848180 | 222,925 | **Broken**: `backward`, `salvage`, `standby-copy` |
| replaced-reboots | 459706162 | 124,735 | **Broken**: `exits` |
| standby-restored | 817266816 | 142,551 | **Broken**: `backward`, `books`, `cut-off`, `dropped-hole`, `dropped-more`, `dropped-safe`, `keys`, `logs`, `lost`, `retry`, `salvage`, `salvage-extra`, `ttl` |
| standby-trust | 388520139 | 102,164 | **Broken**: `backward`, `books`, `keys`, `lag`, `lost`, `retry`, `standby-copy`, `ttl`, `watermark` |
| task-copied-disk | 587645699 | 55,494 | **Broken**: `two-instances` |

## Trial runs

These were played on ce849f3, on 4 cores, while the scenes were written. The trial of home-restored lacked the note that east had gone back, which explains its `lag` and `prefix`.
The second line of directory-trust is the procedure's own replay of an unsure scene.

| Scene | Seed | Calls | Verdict |
| --- | --- | --- | --- |
| power-failover | 175228312 | 100,512 | ok |
| replaced-reboots | 570579147 | 95,093 | ok |
| standby-restored | 715265852 | 157,276 | **Broken**: `backward` |
| standby-trust | 575550172 | 102,343 | ok |
| directory-trust | 402223434 | 83,392 | Unsure: `redis-timeout`, `timeout` |
| home-restored | 133964898 | 229,218 | **Broken**: `backward`, `lag`, `prefix` |
| task-copied-disk | 87754858 | 53,755 | ok |
| directory-trust | 402223434 | 135,411 | ok |
