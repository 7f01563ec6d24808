# A home that was restored while frozen

- Bug: frozen-1, a silent loss of writes that both cells had stored
- Found by: seed 1 of `TestGoingBackSeeds`, once other changes had shifted its schedule. It was not tried on real processes.
- Test: `TestStoryAFailbackLosesNothingToAHomeThatWasRestoredWhileFrozen`, which failed on 100 of 100 seeds before the fix, and passes on all of them

A drain froze a span, and both cells reported that their copies were equal. The home was then restored from old disks. It started within the freeze, and took the frozen role a second time. The directory finished the move on the earlier reports.

An old home that becomes the standby checks only that it has had the role of the handover. This one had, so it counted as complete. A failback made it the home again, and the good copy was later replaced by a backfill from it.

A range now stores that it took the frozen role while cold (`Span.FrozenCold`). Its confirmation clears that. Until then it does not report itself drained, and if the next epoch begins anyway, it counts as having gone back, and is backfilled.

We first thought of keeping the range's own knowledge that its standby was ahead, which the new epoch erased. That misses a home that has not heard from its standby, as in the test.

**Cost.** A home that restarts just as it is frozen must be confirmed before its span moves, so that move may be put off once. A write does no more work.
