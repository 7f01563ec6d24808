# An old home listed none of its own deletes

**Bug:** hasty-1, found by [the random recovery runs](../5400-random-steps-of-recovery.md). It has not been shown on real processes.

After a drain, the new home was restored to before it, and adopted. The old home's salvage listed the lost writes, but not a lost delete.

A kept standby listed a delete only for versions up to the last that it had been sent. An old home has written later ones itself. That matters if it has been sent nothing since the move, or is restored to before it.
It now goes by its last write too, and lists those keys as `maybe_deleted`. Our first fix covered only the restored old home, and the next 200 seeds found the other case.

`TestStoryAnOldHomeListsTheDeleteThatItsRestoredSuccessorLacks` shows both.
