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

[The proof below](#no-fix-keeps-all-the-promises) shows that none of them, nor any other, can keep all the promises.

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

## No fix keeps all the promises

A second attempt began by asking what the two cells may safely decide between themselves. The answer is nothing, so it built no code. Call the directory D, the old home H and the move's target T.
The argument is about any protocol for a move, and not only ours. It needs a fleet of two cells, messages that can be lost, and no operator. These three requirements cannot all hold.

1. **One cell and the directory are enough.** At every moment of a move there is a cell, H or T, that serves the span in the end if it can reach D, though the other cell is out of reach. That is so even if its nodes restart.
   This is P20: "A home goes on serving while it can reach the directory or its span's standby, however long the other is gone."
2. **The two cells are enough.** At every moment of a move, if H and T can reach each other but not D, one of them serves the span in the end. This is the other half of P20, and is what this bug breaks.
3. **A restore costs no other cell anything.** If one cell is restored from old disks, a write that the other has acknowledged stays readable, unless an operator fails that other cell over.
   This is [what a cell that goes back is promised](../../docs/concepts/cells.md#when-a-cell-restarts), with P3 and P7.

**There is a moment that the cells cannot interpret.** Take a move with no faults, as a sequence of steps by one party at a time. Say that a state *favors H* if H would serve in the end, were all its nodes restarted there, with T cut off
and all messages in flight lost. That depends only on the states of H and D. Define *favors T* likewise. By requirement 1, each state favors at least one cell. The first favors H, and the last does not, since T may have acknowledged
writes that H lacks. Let s be the last state that favors H, and s' the next, which then favors T.

- The step from s to s' is not T's, because that changes neither H nor D, and so s' would still favor H.
- If it is H's, it changes neither T nor D, so s favors T as well as H.
- If it is D's, the two cells are in the same states in s and in s'.

In both cases, there are states h and t of the cells, and states d1 and d2 of the directory, which may be equal, with these properties. Each of (d1, h, t) and (d2, h, t) can occur. From d1 and h, H serves without T. From d2 and t, T serves without H.
In our protocol, h and t have the frozen record, d1 has not yet stored the move, and d2 has.

**Whichever cell they choose, one run loses a write.** Copy both cells' disks in the states h and t, and cut D off. By requirement 2, one of the cells serves, and acknowledges a write w. They hear nothing from D, so the same can happen with d1 and with d2.

- Suppose that H acknowledged w. Take the run with d2. Now cut H off, restore T to t, and let T reach D. Neither T nor D has any trace of w, or of what the cells decided. They see exactly what they would see if T had only been down since t. So T serves, and says that w does not exist.
- Suppose that T acknowledged w. Take the run with d1. Cut T off, restore H to h, and let H reach D. For the same reason H serves, and says that w does not exist.

Either run breaks requirement 3. The cell that acknowledged w has lost nothing, and nobody asked for a failover. The first run is how the attempt above failed. The second is how "the home finishes the move by itself" would.

Leases do not help, because w is acknowledged before the restore, and the restored cell may wait as long as it likes. Nor does a third cell, because requirement 1 lets a home serve without it.

**What could be had instead.** Without restores, this is consensus among three parties, of which any two suffice, and Paxos solves it. The trouble is that two such pairs share only one party, and a restore empties its memory. So a protocol can choose which requirement to give up.

| Give up | What then happens | |
| --- | --- | --- |
| 3 | A restore can lose another cell's writes. | Built, and undone |
| 2 | The span is closed until the directory is back. That takes the loss of five of its nine voters, in at least two regions, during a freeze. | **As it is now** |
| 1 | A cell that has restarted since the freeze must hear from the other before it serves. If that one is gone, the span is closed until an operator fails it over. | *Not built* |

The last would make the outage rarer, since it needs faults in both cells. But it breaks P20 too, and `TestStoryAMoveStandsOnceItsRestoredTargetHasServed` forbids it. Cells would also write records that outrank the directory's, and a
failover would have to fence a span whose home it does not know. Every rule about eras and restores assumes that only the directory writes records. We judged that risk to data greater than the gain.

## The tests

The test of status fails without the fix. The script `directory-dies-during-a-move.sh` shows the closed span, and is marked as expected to fail.

`TestStoryAMoveStandsOnceItsRestoredTargetHasServed` tells the four steps above. It failed with the attempt on each of four seeds, and passes without it. The next attempt must pass it too,
and also `TestStoryAMoveStaysCalledOffOnceItsRestoredHomeHasServed`, which is the proof's second run. The two show that the present protocol meets requirement 1 on both sides of the decision.

## The cost

There is none.

## Review

An independent review read the change to status, and found no fault. A second one attacked the revocation, and found the lost writes.

A third read the proof, ran nothing, and found it sound, given one reading. Since time alone can change what a party does, "favors" must mean that the cell would serve after an outage of any sufficient length, and D must be down, and not only cut off,
while the cells decide. The requirements cover both. The proof shows that some promise must give way, and not that the present choice gives the rarest outage, as the table's last row says.
