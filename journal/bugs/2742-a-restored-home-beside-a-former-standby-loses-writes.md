# A restored home beside a former standby writes to a span that has moved, and no salvage lists that

- Bug: review-2742
- Status: fixed
- What happened: A span's standby was cut off and replaced, and the span then moved. Its old home was restored to before all that, and got leases from the former standby. The writes that it acknowledged were deleted when it was reconnected, and no salvage listed them.
- Test: `TestStoryAHomeRestoredBesideAFormerStandbyKeepsOrListsItsWritesToASpanThatHasMoved` and `TestStoryAHomeRestoredBesideAFormerStandbyListsItsWritesToASpanThatWasFailedOver` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[A check of the promises](../2740-a-check-of-the-promises-before-the-sixth-fixes.md) played the schedule of review-2381 with real processes at fa08224a, and placed orders as well as jobs.
Two spans of a table had moved from the home before it was restored. The restored home acknowledged 180 puts to those spans, none of which waited for the standby.
All 180 were missing afterwards. The salvage of that cell listed nothing, and set neither `partial` nor `uncertain`.

In the same run the former standby, which had been failed over, got leases from the restored home, and acknowledged 165 puts to its own former spans. Those were all listed.
So each of the two cells answered for spans that had a new home, as in [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md), although those spans had standbys.

## The cause

It is a relative of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md). That fix keeps a restored home's copy only if its record of the span has no follower (`Span.revealsRestore`).
This record has a standby. So the copy is taken for a standby that has gone back, and is replaced.

A failover had the same gap for deletes. The copy was kept, but the former standby had copied the deletes, so they had left the outbox and no row showed them.
The second part of the fix of [2621](2621-a-cut-off-from-a-lost-history.md) closes that gap too, from the state of the ranges.

## The fix

A home stores a freeze before a move, and stores a follower before a failover can promote it. So a home has gone back if it learns of a later epoch, its own record is not frozen, and none of the followers that it knows has gone on into a later epoch.
A follower has done so if it is now the home or the standby, or the heir of a retired copy. Such a follower has stored the freeze or the fence, so it would have refused the lease.

The copy is then kept as a stray, as in 2382, and a salvage lists its rows. It is marked `streamed`, because it kept no tombstones and its outbox has been trimmed. For such a copy the salvage makes the comparison of
[2622](2622-a-restored-directory-confirmed-a-restored-home.md), which lists as `maybe_deleted` every key that the present home has and the copy lacks.

The old home may have become a standby, and been replaced before it was checked. That record is now replaced by the stray's. It used to be only marked, and by reading, its check could then have freed the copy.

## The tests

Without the fix, the first story fails for the put. The second failed for the delete, before that part of 2621 was added. The first now also requires that the restored home acknowledges both, and that the delete is listed.
`TestAHomeIsAStrayUnlessAFollowerThatItKnowsWentOn` in `internal/model/fleet` has the records that must not make a stray: a move, a failover, a forgotten failover and a failback.

## The cost

The directory's row is now format 6, for the one optional field. Nothing changes on the path of a read or a write.

Such a copy is kept even if it wrote nothing, and its span needs a new standby meanwhile. Its salvage sets `uncertain`, lists kept writes too, and needs the present home to answer. Most keys under `maybe_deleted` are simply new.

A cell that returns after `cell forget --accept-loss` has the same record as a restored one, if the span has also left the standby that took over. Its copy is then kept, and must be forgotten again.

## What it leaves

The restored home still gives stale answers until it is reconnected, like that of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md). The README lists the two together.

Two more cases were left by reading, and the second review below reproduced both. If the span's present home is restored together with its old one, it can renew the lease too, and what it has not copied by the reconnection is not listed.
And a restored home may first hear of the freeze from a third cell that has not heard of the move. It then takes the move for an ordinary one.

## Review

An independent review read the rule against a move, a failover, a second failover and a replacement of the standby, and found no healthy home that it takes for a restored one.
`TestStoryASalvageOfAHealthyHomeListsJustWhatWasDropped` shows no false `uncertain` or `maybe_deleted` after a failover or a failback. It did not try the two cases that are left.
In about a hundred new seeds of `TestFleetSeeds`, a trial probe saw no home taken for a restored one, and no salvage that began before its cut-off.

A second review wrote stories for those two cases, and both lost writes that no salvage listed. They are [2920](2920-both-ends-of-a-move-are-restored.md) and [2921](2921-a-stale-cell-hides-a-restore.md).
It also found that this fix had brought a new loss, [2922](2922-a-copy-that-was-set-aside-is-promoted.md), which is fixed. It read the changes to the existing story, which are stricter. It did not run this fix's own stories without the fix.
