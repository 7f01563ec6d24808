# A failed-over home beside its restored heir accepts jobs, and they are lost

- Bug: review-2743
- Status: open
- What happened: A home was cut off and failed over. Its heir was restored to when it was still the standby, and reached only that home. The home accepted jobs, which were lost when the two were reconnected to the fleet.
- Test: `TestStoryAFailedHomeBesideItsRestoredHeirLosesNoJob` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[A check of the promises](2740-a-check-of-the-promises-in-the-last-session.md) played the schedule of review-2381 with real processes. At fa08224a, all 18 jobs that the two stale cells accepted were lost.
With the fix of [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md), at 46a5e0c6, the 10 jobs in the restored cell's spans were replayed. The 8 in the failed-over cell's spans were still lost, and nothing reported that.
So the bug is older than that fix.

## The cause

This is from the logs and the code. No trial patch has confirmed it.

The restored heir has forgotten the failover, so it renews the old home's leases and stores its jobs as a standby. The old home has not restarted, and the directory once answered its span manager.
Its map therefore still counts as confirmed (`Envoy.Confirmed`), and it keeps no request for a replay. Both copies are dropped when the cells learn of the failover.

## Why it is open

It was found late in the last session, by a review that wrote no fixes. No attempt has been made.
A map could stop counting as confirmed when a lease on a span of jobs lapses, until the directory answers again. The requests would then be provisional, and would be replayed as in 2381.
