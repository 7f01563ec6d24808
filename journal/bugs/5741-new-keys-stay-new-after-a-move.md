# New keys were called maybe deleted after a move

- Bug: platter-1, which [5532](5532-a-failback-makes-new-keys-maybe-deleted.md) describes
- Found by: an independent test of salvages
- Test: `TestStoryASalvageTellsNewKeysFromDroppedDeletesAfterAFailback`. The script that showed it passed three times on real processes.

**Cause.** A home tells the keys that a failover brought back from new ones by the start of its own epoch. A move begins another epoch, in a copy that never knew when the last began.

**Fix.** With the cut-off, the new home reports the latest clock at which any of its ranges began the epoch. The map keeps that with the old home, and gives it to every later home in its role.
That home uses it in place of its own start, both to list keys and to mark a row as [carried](5520-a-salvage-omitted-the-delete-of-a-key-in-use.md).

**A wrong guess.** The first version used the cut-off itself, which the map already had, and passed the story. But a stream that stalls just after a move can end with a cut-off from before the move.
The new home then has keys beyond it, and their dropped deletes would have been left out. That was found by reading.

**Cost.** A field in the map. A home's entries are 8 or 9 bytes longer from such a move until the old home is forgotten.

**Left.** Only the last failover's start is used. So an earlier old home's list has the keys that were created between the two. After an adoption, or a failover by an earlier release, a move still has the old effect.
Those err toward listing. One case errs the other way: if a home that was moved away after the failover is restored, and serves unnoticed, its delete of a key that is newer than the failover is left out once the present home has rewritten that key.
