# Elections never ended when they needed a slow disk

- Bug: replication-4, suspects-4
- Status: fixed
- What happened: With one node dead and another syncing in 600 ms, or with every disk syncing in 1.1 s, ranges elected no leader and even reads failed.
- Test: `TestStoryAnElectionWaitsForAVoterWithASlowDisk` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

With real processes, 14 of 24 keys could not be read 34 s after the death. With all disks slow, no key could be read, and every node failed `/readyz`.

## The cause

Every answer in an election waits for a sync. The backoffs stopped at 500 ms, so each campaign cut off the one before it. Separately, a wait of one second for the log makes a node sick whatever its peers report, and a sick node is not ready.

## The fix

A campaign is repeated only after two to four times the sync time of the slowest disk that a majority needs. Heartbeats carry those times already. The wait is recomputed as the times change, so it needs no upper limit, and syncs under 50 ms change nothing.
Pre-votes could have skipped the sync, but package rejoin relies on a voter's term being on its disk when it grants one.

A node whose disk is slow stays ready, and its reports count, while most of its peers' disks are within a factor of three and no wait has reached 5 s.

## The tests

`TestStoryRangesServeWhileEveryDiskIsSlow` has syncs of up to 4 s. Both stories fail without the wait. With real processes, every key could be read again within 18 s of the death, under writes that each took over a second.
With all disks slow, all keys could be read and all nodes were ready. `status` then said that the metadata range did not answer, probably because it waits only one second for that.

## The cost

Nodes remember a long sync for 5 s. So if an election fails just after a needed disk has stopped hanging, the next can come up to 5 s later. A survey has one more field.

## Review

An independent review read the change, saw the stories fail without it, and found no fault.
