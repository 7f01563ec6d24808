# A span stays closed if the directory dies in mid move, and status denied it

- Bug: suspects-10
- Status: partly fixed
- What happened: 30 s after the directory died during a drain, half of the keys could not be read, and status said that the cells go on without it.
- Test: `TestStatusSaysThatASpanInMidMoveWaitsForTheDirectory` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

An independent review killed all the directory's nodes just after it had frozen a span.

## The cause

Only the directory ends a freeze. Status did not look at the spans' phases.

## The fix

While the directory does not answer, status says that keys are out of reach in the home of every frozen or fenced span, and why.

## What is still open

The span stays closed until the directory is back. No data is lost. One design was built and undone, as the next section tells. Three others were worked through on paper, and none of those was built, because each risks acknowledged writes to end an
outage that takes the directory's majority within half a second.

- **The home resumes after a timeout.** The directory may have stored the move already. When it returns, the new home opens without the writes that came since.
- **The home finishes the move by itself.** The directory may be only cut off, and may meanwhile call the move off and fail the home over. If the span is moving to a cell other than its
  standby, that gives it two homes. So the standby must be the one that commits, after the home has stored a promise not to resume, and that promise closes the span if the standby then dies.
  The next record, with its stream, would also have to be fixed at the freeze, and the directory would have to accept records that it did not write without beginning a new era.
- **All the copies agree to resume for now.** Each must then hold back the directory's decision when it arrives, until the span has been frozen and drained again. That needs roles between two
  revisions, and closes the span if the old home dies during the second freeze.

The second is the most promising.

## An attempt that failed: the target calls the move off

A move takes effect only when its target stores it, so it seemed that the target could decide alone. After 5 s without the directory, it exchanged maps with the home. If the span was still frozen, it stored
a record that revoked the move, and the home resumed in its old epoch. Every merge dropped the records that came from a revoked move, whatever their era or revision.
The span opened again after about 7 s. The attempt was undone, because an independent review found that it could lose acknowledged writes, which is worse than a closed span.

1. The directory stores the move, and is cut off before it tells anybody. The target revokes the move, and the old home serves.
2. The target is restored from disks from before the revocation, while the old home is out of reach.
3. The directory returns, and tells the target of the move. The target opens the span, and acknowledges writes. Until the old home's lease ends, there are two homes.
4. The old home returns with the revocation, after any length of time. That voids the move. The target's copy is backfilled again, and no salvage lists what it acknowledged.

A restore may cost a cell the writes from before it, but here it cost those from after it. The root is that one cell's disks were the only guard of a decision that outranked the directory's.
A target cannot tell that it has been restored, so it would have to wait for the old home before it opens any span. A home that dies just after a move would then close the span, and a failover would not open it.

The attempt had two more faults.

- An old home that heard of the move between the revocation and the news of it became a follower, and then began its old epoch again. Its standby took that for a loss, so status falsely said that the home had gone back, and asked for a salvage.
- It could not cover a span with two followers, or of a table with no standbys, since such a move tells a cell to delete its copy.

## The tests

The test of status fails without the fix. The script `directory-dies-during-a-move.sh` shows the closed span, and is marked as expected to fail.

`TestStoryAMoveStandsOnceItsRestoredTargetHasServed` tells the four steps above. It failed with the attempt on each of four seeds, and passes without it. The next attempt must pass it too.

## The cost

There is none.

## Review

An independent review read the change to status, and found no fault. A second one attacked the revocation, and found the lost writes.
