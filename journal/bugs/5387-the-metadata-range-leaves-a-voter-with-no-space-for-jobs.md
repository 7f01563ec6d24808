# The metadata range leaves a voter that has no space for jobs

- Bug: review-1780, which stays open in a narrower form
- Found by: an independent review. [1780](1780-a-range-of-jobs-without-a-majority-stops-its-tasks.md) tells how it showed.
- Test: `TestRangesOfJobsJoinAMetadataVoterWhoseDiskIsLow` in `internal/control/controller`, which is no longer marked

A range of jobs could not follow the metadata range to a voter with a low disk, so the two had different voters for as long as that disk was low.

Now the metadata range moves instead, to the node that the range of jobs has, once the disk has been low for as long as it takes to call a node dead. It costs one copy of a small range.
Letting the low disk take the snapshot was rejected: the jobs of a cell can be large enough to use up a node's reserve.

## What remains

The ranges still differ while a voter is replaced, and while the voter that one lacks is under maintenance (`TestRangesOfJobsJoinAMetadataVoterThatIsUnderMaintenance`, which is marked).
The same rule would close the second, but it would move replicas off a domain under maintenance, which is what maintenance is there to prevent.
