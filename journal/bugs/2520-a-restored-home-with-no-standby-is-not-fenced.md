# A home that is restored to when it had no standby is not fenced, and its deletes were lost

> **Superseded** by [3000](../3000-what-has-lost-its-memory-waits.md).

- Bug: review-2520
- Status: fixed, by [3000](../3000-what-has-lost-its-memory-waits.md), which replaced the fix below
- What happened: A home was failed over, and then restored, while still cut off, to a time when a table's span had no standby. It answered reads and acknowledged a delete. After it was reconnected, the key was still at the new home, and no salvage listed the delete.
- Test: `TestStoryAHomeRestoredToWhenItHadNoStandbyKeepsOrListsItsDeletes` and `TestStoryAHomeRestoredToWhenItHadNoStandbyAnswersNothingAfterAFailover` in `internal/lab/sim`
- Found by a random generator: no

The deletes are now listed. The stale answers remain, and the second test is still expected to fail, because no rule can prevent them.

## The cause

This is what is left of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md), and it is older than that fix. A span with no follower needs no lease, so nothing fences the restored home.
Such a span also keeps no outbox, so a salvage reads its rows, and a deleted key had no row.

P7 says that the old home answers nothing once the new one has answered, and P8 says that a salvage lists all dropped writes. Both assume that most disks of a range are not old.
But the documents describe the restore of a whole cell, and the other faults of such restores have been counted as bugs, so this one is too.

## The fix for the deletes

A range is *unconfirmed* if it is the home of a user's span, has no follower, and its leader's node does not know that to be still true. A node knows it from a map that
the directory has verified since the cell last restarted as a whole ([2380](2380-a-restored-home-accepted-jobs-alone.md)). That map must give the whole range the same epoch, and no follower.
The knowledge is kept only in memory, so a restore cannot bring it back.

In an unconfirmed range, a delete leaves a tombstone, which is a row with no value that expired at the earliest possible time. Reads, scans and backups already ignore expired rows, and snapshots and splits
already carry them. A salvage lists a tombstone as a delete, with the version that the delete had. The sweep does not run in an unconfirmed range, which also keeps a write whose ttl has passed.
Once the range is confirmed, the sweep frees the tombstones.

A stray copy that does have an outbox now lists the deletes in it too, unless the key has been written again. That is the case if only the cell's metadata range has gone back.

The work found two relatives, which lost puts as well: [2620](2620-a-failover-after-a-restored-home-learned-of-its-standby.md) and [2621](2621-a-cut-off-from-a-lost-history.md).
If the directory is restored too, tombstones are not enough: see [2622](2622-a-restored-directory-confirmed-a-restored-home.md).

### Options that were not taken

These were weighed by reading. Only the first was built, as the last resort of 2622.

| Option | Why not |
| --- | --- |
| The salvage compares the copy with the new home, as in [888](888-deletes-that-a-restored-home-lost.md) | Take a key that the new home has written since the failover, and that the restored copy lacks. It may be a new order, or an old key that the restored home has deleted. Both copies have the same rows in both cases. So the list would either miss that delete, or name every new order as possibly deleted. |
| A home with no follower keeps its deletes in the outbox | The comparison of a home with its standby rests on the outbox's entries, and would have had to change. |
| An unconfirmed range refuses deletes | P20 says that a cell's tables do not wait for the directory after a restart. |

### The tests

The first story in the header fails without the fix. `TestStoryASalvageListsJustTheDeletesOfAHomeRestoredToWhenItHadNoStandby` requires exactly the two deletes that were made, after a failover and after a move,
among keys that the new home has created, recreated or rewritten. `TestStoryAHomeWithNoStandbyKeepsTombstonesOnlyUntilItReachesTheDirectory` shows that an election makes no tombstones, and that they are freed.
`internal/storage/eval/tombstones_test.go` has the tests of one range.

### The cost

A span with a standby pays one test of a flag for each change. A span with none also looks itself up in a list for each batch.

From a restart of its whole cell until the directory answers, a span with no standby frees the value of a deleted key but not the key, and frees no expired row. That usually lasts about a second.
During a long outage of the directory, such a table takes more disk space than before, and its scans step over more rows. A restore from a backup counts tombstones as rows, as it does expired ones.
No format's version changes.

## Why no fence is possible

The promises say:

- P7: "Once the new one has answered, the old one answers no call that is sent later."
- P20: "With the directory down, new clients start and cells restart." And of a cell whose nodes have all restarted: "Its tables and its running tasks do not wait."

Take a fleet whose only active cell is A, so that a span S in A has no standby. Every fleet starts like that. At time t, all of A's disks are in some state D. Two runs go on from there.

1. At t the directory goes down, and A loses power. At a later time u, A starts again. A new client reads a key of S.
2. At t an operator copies A's disks. Cell B joins, and becomes the standby of S. A is cut off from the directory and from B, and is failed over. B answers a write to the key.
   The copies are put back, and at u, A starts again, still cut off. A new client sends A the same read.

From u on, A's nodes have the same disks, D, the same clocks and empty memories in both runs. They receive the same messages, which are each other's and the client's. The client is new, so it knows of no epoch.
Whatever rule the nodes follow, they therefore do the same in both runs, or do it with the same probability. In the first run P20 requires an answer, since the directory is down and nothing else is. So they answer in the second,
after B has, and that breaks P7.

Nothing that the fleet does between t and u can help, because the restore erases all of it from A, and no message reaches A afterwards. The fleet could only refuse ever to move or fail over a span that has once had no standby.
Then no table that is older than the fleet's second cell would survive the loss of its home. The first run can last as long as the second, so no timeout or date separates them.
What would separate them is state that a restore does not touch, such as a counter in hardware or a flag that the operator passes. The first is not among the assumptions, and the second is the advice in the README by another name.

If A's old map names other active cells, A could wait until it had asked them all, as it does before it changes a job. That would stop its tables whenever the directory and any one other cell were down, which P20 does not allow.
It would also leave the two runs above as they are.

So [the assumptions](../../docs/promises/assumptions.md) now state the limit, and the README keeps the known issue.

## Review

An independent review found one lost delete, [2900](2900-a-trusted-node-kept-a-stale-confirmation.md). Its other stories passed, and are in `tombstones_test.go`:

- An unconfirmed home takes a delete on nearly full disks, and frees the value. The tombstone goes once the directory answers. The disks are simulated.
- Tombstones are freed at both ends after a backfill, and a counter starts afresh over one.
- The salvage of a home that has not gone back lists exactly the dropped writes, and is not `uncertain`. That holds after tombstones, a failback, a restart of the directory, and more elections than a range remembers.

It only read the rest. A cell that stands alone has no range with the role of a home, so it keeps no tombstones. Backups and watches treat a tombstone as an expired row.
A read of one makes a log entry, as a read of any expired row does. Deleting a key that has expired does nothing, so an unconfirmed span cannot free a disk that is full of such keys until the directory answers.

The review checked the proof that no fence is possible, and found no gap in it.
