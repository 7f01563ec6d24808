# A story of backups failed by chance, when it cut off a cold cell

- Bug: in a test, `TestStoryEveryMomentOfAChainOfBackupsIsWhatTheClientsSaw`
- Status: fixed
- Found by: a full run of the tests

It failed once with "a backup's calls got no answer", and its seed then passed. The story runs the real command beside the simulation, so its draws depend on the host's speed.

It can cut the power of two nodes of one cell in successive rounds, and then part that cell from its standbys. Such a cell [stays closed](../../docs/operations/restarts.md#a-cold-cell-stays-closed), so no backup can end.
With those draws forced, 7 runs of 11 failed in the same way, and their traces show the cold ranges. `a70e083e` failed 2 of 12, half of them on other seeds. Whether the two outages overlap is itself drawn, so those rates say little.

After overlapping power cuts in one cell, the story now lets the fleet settle before the partition. It then passed 12 of 12 such runs. Its checks are unchanged.
An independent check agreed that the old story was wrong. It found that the first repair also waited after cuts that did not overlap, which it no longer does.
Our first guess was that the command's new wait for a standby never ended in a partition. Eighteen runs of that passed.
