# A stream's lag left out a replaced standby that it still reported as ready

- Bug: review-2623
- Status: fixed
- What happened: In the simulation, a standby that had just been replaced was reported as ready, with a lag that was too short by some milliseconds.
- Test: `TestStoryACopyThatIsGivenUpIsNotReportedAsUpToDate` in `internal/lab/sim`, and `TestADeskSpeaksForNoCopyThatHasStoppedFollowing` in `internal/multicell/stream`
- Found by a random generator: no

## How it showed

The story's first seed failed once the fix of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md) had reshuffled its schedule. Seeds 3 and 35 fail in the same way without that fix.

## The cause

A receiver stops counting a copy in its lag when it begins the segment in which the copy leaves. Until that segment is applied, its reports and its remote reads go by the last one, which still has the copy.
They left such a copy out only if the map no longer named it at all. But a replaced standby can stay in the map as a retired copy, and since review-2660 it usually does.

## The fix

Reports and remote reads leave a copy out as soon as the map no longer has it as a follower.

## The cost

Such a copy stops answering remote reads up to one segment sooner.

## Review

An independent review read both callers of the narrowed check, and found no answer that needs a retired or promoted copy. It wrote no new test.

A second review traced another failure to this cause. At c95c0a19, the first seed of `TestStoryAMachineThatWasSuspendedDoesNotServeAfterAFailover` failed for a range's leader whose monotonic clock was stopped.
The lag was too short by at least 50 ms, and the report listed a standby that had just been replaced. The suspension played no part. With only this fix added to that commit, the seed passes.
Seeds 1 to 30 of that case pass both at fa08224a, which lacks the fix, and with the fix.
