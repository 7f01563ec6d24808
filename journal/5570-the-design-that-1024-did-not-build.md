# The design that 1024 did not build

- Bug: suspects-10
- Status: open. This is an argument, and no code was written.

[1024](bugs/1024-the-directory-dies-in-mid-move.md) names one design that its proof allows. The old home H and the target T call a move off between themselves, and a cell that has restarted since the freeze must hear from the other before it serves.
We checked whether marks and cold starts, which came later, have made it safe. They have not.

1. **A failover of the wrong cell loses writes.** The directory has stored the move, so for it T is the home and H the standby. The cells call the move off, and H serves under T's grants. T is then restored to the freeze, and H is cut off.
   T waits, as the design says, and status advises a failover of H. For the directory that is the loss of a standby: it states no loss, fences nothing for this span, and opens T without H's writes, even those that had waited for T.
   To prevent that, every failover of either cell would have to count as one of unknown loss, until both had confirmed the move.
2. **Marks do not help.** They are stored in the directory, which is down for just the time in question.
3. **It swaps a rare outage for a commoner one.** T cannot tell a restart from a restore. So a restart of T beside the loss of H would close the span although the directory is healthy, and H is often a cell that is drained because it is failing.
   `TestStoryAMoveStandsOnceItsRestoredTargetHasServed` forbids that.

A variant needs no record that outranks the directory's: the directory only proposes the move, and T opens once H has stored its consent. Until it consents, H may resume by itself. That is two-phase commit, and moves the window without closing it.
Once H has consented it must wait, and T may open without the directory only if a restored H cannot resume, which is requirement 1 of that proof again.

The span loses nothing as it is, and the outage takes five of the directory's nine voters within half a second. So the bug stays marked.
