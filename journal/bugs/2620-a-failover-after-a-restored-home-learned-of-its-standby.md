# A failover did not list what a restored home had written before it learned of its standby

- Bug: review-2620
- Status: fixed
- What happened: A home was restored to a time when a span had no standby, and acknowledged a put and a delete. It then learned of the standby that the span had gained since, and was failed over to it. Both writes were lost, and the salvage listed nothing.
- Test: `TestStoryASalvageListsWhatARestoredHomeWroteBeforeItLearnedOfItsStandby` in `internal/lab/sim`
- Found by a random generator: no

We found it while looking for relatives of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md). It is enough that the home reaches the directory while the failover waits for the leases.

## The cause

[2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md) recognizes a restored home by its knowing of no follower when it learns of the next epoch. This home knew of one by then, so its salvage read only the outbox.
The outbox has no entry for a write that was made with no follower, but its floor did not say so.

## The fix

When a home with no follower is given one, it raises the floor of its outbox to the present. A salvage already reads the rows for the time between the cut-off and the floor, and sets `partial`.
After an ordinary failover the cut-off is above that floor, since the standby was backfilled later, so nothing changes there.

The sweep also waits until the home has answered that follower's first pull, or has given it up. A standby from the lost history is never answered, so the tombstones of 2520 stay until it is replaced or promoted.

## The tests

Both cases of the story fail without the new floor. `TestATombstoneIsKeptUntilAFollowerHasPulled` in `internal/storage/eval` shows the wait of the sweep.

## The cost

A span that is given its first follower frees no expired rows until that follower pulls, which usually takes a few round trips. If the backlog overflows before then, the sweep goes on, and the salvage lists no deletes from that time,
as after any overflow.
