# Jobs follow the metadata range under maintenance

- Bug: review-1780, which stays open in a narrower form
- Found by: an independent review. See [1780](1780-a-range-of-jobs-without-a-majority-stops-its-tasks.md) and [5387](5387-the-metadata-range-leaves-a-voter-with-no-space-for-jobs.md).
- Test: `TestRangesOfJobsJoinAMetadataVoterThatIsUnderMaintenance` in `internal/control/controller`, which is no longer marked

No replica moved to a node under maintenance, so a range of jobs lacked that voter of the metadata range for as long as the maintenance lasted.
Now it moves there if the node is live, fit and not stopping. 5387 had weighed only moving the metadata range away. The cost is a copy into a domain that may be about to stop.

## What remains

The two still differ while a voter is replaced, since two Raft groups cannot change in one step. A range of jobs that is made while a voter is down also lacks it until it returns or is replaced.
`TestANewRangeOfJobsHasTheMetadataVotersWhileOneIsDown` is marked for that. Laying the range out on the dead node was not tried.
