# A failed-over home beside its restored heir accepts jobs, and they are lost

- Bug: review-2743
- Status: fixed
- What happened: A home was cut off and failed over. Its heir was restored to when it was still the standby, and reached only that home. The home accepted jobs, which were lost when the two were reconnected to the fleet.
- Test: `TestStoryAFailedHomeBesideItsRestoredHeirLosesNoJob` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[A check of the promises](../2740-a-check-of-the-promises-before-the-sixth-fixes.md) played the schedule of review-2381 with real processes. At fa08224a, all 18 jobs that the two stale cells accepted were lost.
With the fix of [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md), at c95c0a19, the 10 jobs in the restored cell's spans were replayed. The 8 in the failed-over cell's spans were still lost, and nothing reported that.
So the bug is older than that fix.

## The cause

The restored heir has forgotten the failover, so it renews the old home's leases and stores its jobs as a standby. The old home has not restarted, and the directory once answered its span manager.
Its map therefore still counts as confirmed (`Envoy.Confirmed`), and it keeps no request for a replay. Both copies are dropped when the cells learn of the failover.

## The fix

A failover waits out the home's leases. So a home that was failed over without knowing it has a lapsed lease, and has not heard the directory for a lease's term.
The span manager looks for that before it takes any answer to a petition (`noteLapse` in `spanmanager/verified.go`), and withdraws the confirmation until the directory has confirmed the map again.
Requests are provisional meanwhile, and are replayed as in 2381.

The directory's silence alone would have been a simpler rule. But every long outage of the directory would then fill the metadata range of every cell with requests, although their standbys show that nothing was failed over.

## The tests

The story lost its mark and is otherwise unchanged. `TestAMapStaysConfirmedUntilALeaseLapsesWhileTheDirectoryIsSilent` in `internal/multicell/spanmanager` shows that neither condition is enough alone.
The schedule was not played again with real processes.

## The cost

It was not measured. If any lease of a cell lapses while the directory is out of reach, each run, scale and stop there has the cost of a provisional request until the directory is back.
Nothing bounds the room that those take in the metadata range, as after an election in such an outage ([2801](2801-provisional-requests-pile-up.md)). Replays from and to that cell wait too. No format changes.

The limits in [2600](2600-jobs-of-a-restored-home-that-are-not-replayed.md) apply here too: only the old home keeps the requests, and a directory that was restored as well can confirm its map.

A second reader went through the change and found no fault, but wrote no test to attack it.
