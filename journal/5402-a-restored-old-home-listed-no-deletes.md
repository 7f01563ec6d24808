# A restored old home listed no deletes

**Bug:** hasty-1, found by [the random recovery runs](5400-random-steps-of-recovery.md). It has not been shown on real processes.

After a drain, both cells were restored to before it, and the old home's disks were the later ones. The new home was adopted. The salvage listed the lost writes, but not a lost delete.

A kept standby lists a delete only for versions up to the last that it was sent. This one had gone back to when it was the home, so it had been sent none.
It now lists every key that only the home has, as `maybe_deleted`. `TestStoryAnOldHomeListsTheDeleteThatItsRestoredSuccessorLacks` shows it.
