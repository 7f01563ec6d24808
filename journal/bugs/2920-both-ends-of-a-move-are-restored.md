# Both ends of a move are restored, and no salvage lists the old home's writes

> **Superseded** by [3000](../3000-what-has-lost-its-memory-waits.md).

- Bug: review-2920
- Status: fixed, by [3000](../3000-what-has-lost-its-memory-waits.md), which replaced the fix below
- What happened: A span moved to its standby, and both cells were then restored to before the move. The old home got leases from the other, and acknowledged writes. Those that had not been copied when the cells learned of the move were lost, and no salvage listed them.
- Test: `TestStoryAHomeRestoredTogetherWithItsSuccessorKeepsOrListsItsWrites` in `internal/lab/sim`, and for what is left, `TestStoryAHomeRestoredTogetherWithItsSuccessorListsItsWritesThoughItRestarts`
- Found by a random generator: no

[2742](2742-a-restored-home-beside-a-former-standby-loses-writes.md) had left this case by reading, and an independent review reproduced it. After a failover instead of a move, the stories lose nothing.

## The cause

A home that learns of a later epoch is not set aside if a follower that it knows has gone on into that epoch, because such a follower would have refused the lease. That is not true of a follower that was restored too.
So the copy became a standby with a gap, and was replaced.

## What was tried

A home always stores a freeze before a move. So the first attempt set aside every home that learned of a move without having frozen, whatever its followers had done.
That listed the writes. But it would keep a copy, and take away the standby at once, after every restore to before a move, although such a home usually gets no lease.
It also failed `TestStoryASalvageListsTheWritesOfAnEarlierEpochThatARestoredHeirLacks` by losing an order, which led to [2922](2922-a-copy-that-was-set-aside-is-promoted.md). We did not try it again with that fixed.

## The fix

If a span manager has held a lease under a record that is not frozen, and learns that this epoch ended in a move, it notes the copy as [2820](2820-a-standbys-range-goes-back-to-being-a-home.md) does (`Envoy.servedPastMove`).
The copy remains the standby until it is replaced, and is then kept for a salvage. Without the fix, the story fails for a move whose writes are not copied.

## What is left

Only the span manager's memory shows that it had a lease. The writes are still lost if it restarts or changes nodes, and gets no new lease before it learns of the move. The marked story shows that.
By reading, they are also lost if the span has gone through more than one epoch since, and the restored follower is its home or its standby.

To store that a lease was held without the directory would cover the first, but adds a write to every start without the directory. There was no time to test that.

## The cost

Such a copy is kept even if it wrote nothing. No format changes, and nothing changes on the path of a read or a write.

A second reader went through the change and found no fault, but wrote no test to attack it.
