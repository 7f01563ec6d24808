# A stale cell hides a restore from the restored home

- Bug: review-2921
- Status: fixed
- What happened: A restored home acknowledged writes beside a former standby. It then heard from a cell that had been cut off before the span moved, and only later of the move. The writes were deleted, and no salvage listed them.
- Test: `TestStoryARestoredHomeThatFirstHearsFromAStaleCellListsItsWrites` in `internal/lab/sim`
- Found by a random generator: no

[2742](2742-a-restored-home-beside-a-former-standby-loses-writes.md) had left this case by reading, and an independent review reproduced it. The stale cell need not have heard of the freeze. It is enough that it knows the later standby.

## The cause

A span manager judged each new map only against its last one. The stale cell's record had the same home and epoch, so it simply replaced the restored record.
By that record the move was an ordinary one, and the copy was replaced.

## The fix

A home stores a follower before that can become the standby. So a record of the same epoch with a standby that the home has never known shows a restore (`Span.MayStrand`).
If another cell brings such a record before the directory has answered, the span manager keeps the older record among its strays. It has no effect unless a later epoch strands it.
Otherwise it is dropped with the first change of the map that comes from the directory, or after the directory has answered. Both cases of the story fail without this.

## The cost, and what it leaves

If the other cell's record was current, the older one stays until the map next changes. If the cell is cut off and failed over before that, its salvage lists more than was dropped.
No format changes, and nothing changes on the path of a read or a write.

By reading, the restore is still hidden if the stale record comes from a directory that was restored too, or has the span frozen with the very standby that the home knows.
The second takes a restore of that standby as well, as in [2920](2920-both-ends-of-a-move-are-restored.md). Neither was run.

A second reader went through the change and found no fault, but wrote no test to attack it.
