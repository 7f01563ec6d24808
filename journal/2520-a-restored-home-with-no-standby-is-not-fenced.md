# A home that is restored to when it had no standby is not fenced, and its deletes are lost

- Bug: review-2520
- Status: open
- What happened: A home was failed over, and then restored, while still cut off, to a time when a table's span had no standby. It answered reads and acknowledged a delete. After it was reconnected, the key was still at the new home, and no salvage listed the delete.
- Test: `TestStoryAHomeRestoredToWhenItHadNoStandbyAnswersNothingAfterAFailover` and `TestStoryAHomeRestoredToWhenItHadNoStandbyKeepsOrListsItsDeletes` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what is left of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md), and it is older than that fix. A span with no follower needs no lease, so nothing fences the restored home.
Such a span also keeps no outbox, so a salvage reads its rows, and a deleted key has no row. The salvage sets `partial`.

P7 says that the old home answers nothing once the new one has answered, and P8 says that a salvage lists all dropped writes. Both assume that most disks of a range are not old.
But the documents describe the restore of a whole cell, and the other faults of such restores have been counted as bugs, so this one is too.

## Why it is open

The fix of 2382 was the attempt, and it saved the puts. No further attempt was made.

No fence can keep P20. A restored cell that is cut off has the same disks, and receives the same messages, as one that has merely restarted while the directory is down. P20 requires that the second serve.

The deletes could be listed. A range with no follower would have to keep a record of its deletes, or the salvage would have to compare the copy with the new home, as it does for a standby that is ahead. Neither was built.
