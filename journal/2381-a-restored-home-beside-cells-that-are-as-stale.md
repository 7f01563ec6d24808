# A restored home accepts jobs if all the cells that it knows are as stale

- Bug: review-2381
- Status: open
- What happened: A restored home reached only its former standby, which had been cut off and replaced. The replacement was in a cell that the restored map called failed. The home accepted a job, which was dropped when the span moved to the replacement.
- Test: `TestStoryAHomeRestoredBesideAllTheCellsThatItKnowsLosesNoJob` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what is left of [2380](2380-a-restored-home-accepted-jobs-alone.md). A home verifies its map with the directory, or with every other cell that it knows to be active. Here none of those cells has heard of the later standby.

By reading, there are two more ways. The directory may have been restored to the same time as the home. Or only the voters of the metadata range may have been restored, while another node of the cell
has run on, cut off from them since the disks were copied, and so remembers that very map as verified.

## The attempt

The first fix of 2380 covered only spans with no standby, and any former standby then lost the job. Asking all the other cells narrowed the bug to this case.

No refusal can close it and keep P20. The home sees exactly what it would see after a plain restart with the directory down, and every active cell that it knows agrees with it.
A fix must either stop jobs in that case too, which still leaves the restored directory, or keep the old home's copy and submit its jobs again at the new home. The second was not built.
