# A restored home wrote to a span that had left it, and no salvage listed that

- Bug: review-2382
- Status: fixed
- What happened: A home was restored to a time when a table's span had no standby. The span had since moved, or been failed over. The home acknowledged writes while it was cut off, and they were neither kept nor listed.
- Test: `TestStoryAHomeRestoredToWhenItHadNoStandbyKeepsOrListsTheWritesOfBothHistories` in `internal/lab/sim`
- Found by a random generator: no

We found it while looking for relatives of [2380](2380-a-restored-home-accepted-jobs-alone.md). If the span had stayed, the writes of both histories were already kept or listed.

## The cause

A span with no follower needs no lease, and keeps no outbox. After a move, the restored copy was taken for a standby that had gone back, and was replaced. After a failover, the salvage read only the outbox.

## The fix

A home stores a follower before its span can leave it. So a home that knows of no follower, and learns of a later epoch elsewhere, has been restored.
It reports its copy as a stray, like the home of a history that the directory has forgotten (`Span.Strands`). The copy is kept, and a salvage reads its rows.
A failover's remnant keeps its cut-off. Any other lists all that the copy wrote in its epoch, and sets `uncertain`. Two of the story's three cases fail without this.

## What it leaves, and the cost

The span still has two homes until the restored cell is reconnected, and that cell serves old data meanwhile. Only a lease could prevent that, and then a fleet with one cell could not restart without its directory.
A salvage of rows lists no deletes, and says so with `partial`.

If only the metadata range goes back that far, a failover's salvage lists rows where it could have listed deletes too. No format changes.

## Review

An independent review saw two of the story's three cases fail without the fix. It recorded the two homes and the unlisted deletes as an open bug, [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md).

It also took the metadata range back alone, and the whole cell, each after a move and after a failover. With the home up, all four cases kept or listed every order and got a new standby.
With the home down, the good standby is dropped all the same, which was a new bug, [2521](2521-a-good-standby-is-taken-for-a-restored-home.md), and is fixed. By reading, `revealsRestore` has no false positive unless a cell or the directory has gone back.
