# An independent test of orders, listings and moments

- Date: 2027-01-10. Status: current.
- Repeat: `checker/run /tmp/checks orders`. With `BACKUP_TO=s3://...`, its backups go to a bucket.

## The problem

Only their authors had tested the work of [6800](6800-an-order-changes.md), [6801](6801-listing-and-importing.md) and [6810](6810-back-to-a-moment.md). This test began from the manual.
The host was starved throughout, so it says nothing about speed.

## What is promised, and how it was checked

| Promise | Check |
| --- | --- |
| A return applies once, a cancel frees only the rest, an update needs its version, and a final order stays. So too once archived, and with 100 lines. | Each order has one owner, who sends one or two calls at once, by Go, gRPC or JSON. Some have twins, or time out and are repeated. Some sequence of them must explain the answers and the next read. The stock must be exact at the end. |
| A listing has each cart once, by state, time and customer. | Each page takes any protocol. Every cart must be as it was at some moment, and none that fitted throughout may be missing. |
| A feed from a scan or a time has no gap. | Up to 16 consumers reopen their feeds at every turn. Each must get every later version of every order, once and in order. |
| An import of stock adds nothing twice. | Every import is repeated. By hand, one of 30,000 items was killed, failed over, restored half done and finished there. |
| An inventory or a table is restored to any covered moment, whole and balanced. | Seven moments of each run are compared with the callers' record. By hand, 60,000 rows were compared at three moments, across splits, a drain and killed restores. |
| No dropped write is restored, and a gap gives a full copy. | By hand: a plain inventory's failover and replay, a feed that was too short or was turned off, a new cell, and a new fleet that went on with the old path. |
| The role `backup` can do nothing else, and the manual's job works. | The scene backs up with it. By hand, it was refused eleven other calls, and the job ran with TLS. |
| Bad input is refused clearly. | About 40 files as spreadsheets save them, and 45 calls. Orders at every limit at once were archived, exported and restored. |

The scene kills, pauses and cuts nodes, hangs disks, narrows links, kills backups and fails a cell over. It was played against the S3 server on loopback, with 2,600 to 6,900 orders in a run.

## What it found

| Fault | Cause | Fix |
| --- | --- | --- |
| **A restored inventory silently lacked orders:** 13 of 90, with one cell's clocks 1.5 s ahead. Its books balanced. | A backup cuts at one version. An order's delete in its shard could have an earlier one than its copy in the archive, since only 200 ms lay between them. The manual asks for 100 ms, but the fleet follows 2 s. | The delete waits until the shard's clock has passed the copy's version, for up to 4 s. With good clocks it waits as before. |
| The repeat of an update that had applied said `version_changed`, if a return or a cancel came between. Its caller would edit the text twice. | The order kept the version before its last change of any kind. | It keeps the one that its last update replaced. |
| After a backup was killed, none could start for over 4 minutes, where 2 are promised. | A refused backup gave up its marks on their way. One could arrive after the release, and refuse the next try in turn. | It waits for them, for up to 5 s. |
| An import could never be finished if one item would overflow, or had used the request id. | Every repeat stopped there, and the id takes no other file. | It adds all the others, and names those. |
| A feed from the year 1, which some languages send for "the beginning", started now. | That is Go's zero time. | The gateway maps it to 1970. |
| A restore said that clients had written keys, listed every sold item as repaired, and counted other shared tables' keys. | It loaded the shards' own marks, and reported routine work. | It leaves those out, and lists only oversold items. |

The cause of the refused backups is inferred from the log, and shown with a fake fleet. Two smaller tries on real processes did not show it without the fix.
With the fix the same seed passed, but no kill fell within a backup. A copy of the scene that forced one was refused 63 times, and backed up 2 minutes after the kill.

To raise the shard's clock to the copy's version would need no wait, but would spread one cell's wrong time. A fixed 4 s would slow every round of the archive.

## My own mistakes

- Two calls that commute fit in either sequence, and my first check guessed the state between them. It reported 1,252 false violations, and now allows both.
- I gave the scene a phase with a cell 1.5 s ahead. Its restored moment was whole, but the recorder's checks of ttls and cut-offs assume good clocks, and failed. So did later moments, which were 1.4 s early: every range's versions stayed that far ahead for minutes.
  The manual now says so. The phase left the scene, and a story guards the fix.
- The first scene expected a backup to start at once after one was killed.

## A second reading of the model and the simulations

The changes that 6800 describes are as strict as what they replaced.

- Each of the three mistakes about late cancels has a successor that the search catches. To copy an unsealed cart is indeed harmless, now that the copy and the delete both test the version.
- A cart may now differ between its shard and the archive, but only if the shard's is later. That is the old rule for carts that never change.
- The model forgets what a caller read in the archive once the row has been present. After a failover that drops the row it learns the same value again, so no behavior is left out.
- The seeds of whole fleets cancel an order whose return is in doubt, rather than count it. They still check its state first.
- The story of durable carts gained a check, and lost none.

## What remains

- With cells more than 4 s apart, a restore can still lack an order that was being archived. A fleet is that far apart only while its time is in doubt, or after a wrong `accept-time`.
- An import that leaves an item out reports an unknown outcome, since every other would say that nothing changed.
- A table that is dropped takes its feed with it, so its writes since the last increment cannot be restored.
- Two backups that start together can both be refused.
- `inventory check --repair` with a reader's token changes nothing, but exits 4.
- Not tried: backups across an adoption of old disks, and the cost of any of this to checkout.
