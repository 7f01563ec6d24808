# A span stays closed if the directory dies in mid move, and status denied it

- Bug: suspects-10
- Status: partly fixed
- What happened: 30 s after the directory died during a drain, half of the keys could not be read, and status said that the cells go on without it.
- Test: `TestStoryAFrozenSpanOpensAgainWithoutTheDirectory` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review killed all the directory's nodes just after it had frozen a span.

## The cause

Only the directory ended a freeze. Status did not look at the spans' phases.

## The fix

While the directory does not answer, status says that keys are out of reach in the home of every frozen or fenced span, and why.

**The target of a move now calls it off.** The home cannot do that, because the directory may have stored the move. But a move takes effect only when its target stores it, so the target can decide alone.
If the directory has been silent for 5 s, also by way of other cells, the target exchanges maps with the home. If the span is still frozen, it stores the next revision, serving in the same epoch, with `revoked` set to the frozen revision.

There is still one home, for these reasons.

- The target's span manager stores either the move or the revocation, in one row. The home resumes only once it has the revocation, and the target opens only once it has the move.
- Every merge drops the records whose `handover` has been revoked, whatever their era or revision. All later records of the span carry `revoked`.
- From a frozen record the directory can otherwise only resume or fence. Both have the revocation's revision, and win the tie. So a standby that reports that revision after it was told of a fence has stored the fence.
- A directory that had stored the move begins a new era, and revises the record. That outranks whatever a range, a client or a stream took from the move.

This assumes that the target's metadata range does not go back to old disks between the revocation and the directory's return.

## What is still open

Other cells can act on the move until they hear that it is void. If the span has two followers, or its table has no standbys, the move tells one of them to delete its copy, and that can be the home to which the span is returning.
With two followers, a failover of the target could also promote a third copy while the old home serves. So those moves are not called off, and their spans stay closed until the directory is back. No data is lost.
They include most moves by which spans are balanced, and failbacks to a cell that does not hold the standby.

That is no proof that they cannot be fixed. What is left to try is to move in two steps: first make the target the only standby, and then move to it. A table with no standbys would keep its old home until the new one has opened.

## Designs that were rejected

- **The home resumes after a timeout.** The directory may have stored the move already. When it returns, the new home opens without the writes that came since.
- **The cells finish the move by themselves.** They would have to choose the new epoch's stream without the directory's last decisions, which nobody may have heard. Two writers of epochs would also break the census,
  by which a stream knows that its map lacks a span.
- **The revocation outranks all of the directory's era.** A target that stored it and was then cut off would, on its return, undo every later move and failover.

## The tests

The test of status, `TestStatusSaysThatASpanInMidMoveWaitsForTheDirectory`, fails without its fix.

The story in the header loses the directory before and after it has stored the move, and brings it back in five ways. `TestStoryAFailbackThatItsTargetCalledOffIsFinishedLater`
does the same to a failback. Both fail without the fix. `TestStoryARevocationRacesTheDirectorysReturn` adds partitions, power cuts and failovers at random, and `TestStoryAHomeThatActsOnARevokedMoveLosesNothing` forces the worst order.

`TestStoryASpanFrozenForAMoveToAThirdCellOpensAgainWithoutTheDirectory` shows what is open, and is marked as expected to fail. It replaces a script with real processes, which showed the first case and passes with the fix.

## The cost

- A span's record has one more field, and the directory is no longer its only writer.
- A directory that had stored the move begins a new era when it returns. It then changes no span until every cell has reported.
- If the old home hears of the move after the target has revoked it, and before it hears of that, it becomes a follower and then begins its old epoch again. It keeps all its rows, but its standby takes that for a loss.
  The stream is then backfilled again, and status asks for a salvage, whose `uncertain` list has only writes that were kept. The directory must return within one trip between the two cells, or while they are cut off from each other.

## Review

An independent review read the change to status, and found no fault. The revocation has not been reviewed.
