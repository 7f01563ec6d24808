# The Go client never resumed, because its probe was always about to expire

- Bug: review-1260
- Status: fixed
- What happened: After a failure that outlasted the callers' timeout and left the same leader in place, a client under a steady load sent a healthy range nothing that could succeed, for as long as the load lasted.
- Test: `TestASteadyLoadResumesAfterAnOutageThatOutlastsItsTimeout` in `client`
- Found by a random generator: no

## How it showed

An independent review ran four drills at once on four cores. `zombie-task/agents`, with seed 3636395145, gave up because one range took no write from one caller for five minutes.
The bug was found by reading the client for a way to stay stuck on one range. It does not explain that run: see the last section.

## The cause

After a failed attempt, a range's queue sends one call at a time until one is answered. It sent the oldest. Once the failure has lasted as long as the callers' timeout,
the oldest call has only as much time left as lies between two calls. If an answer takes longer than that, the call expires first, its answer is ignored, and the next oldest is in the same position.
Only a new route or a pause in the load ended this. At 1,000 calls a second to a range, an answer that takes a few milliseconds is enough.

The callers went on seeing the error of the failure that had passed, such as `no_lease` or `unreachable`.

## The fix

The probe is the call with the latest deadline among the first that waits to be sent again, the oldest new call and the newest. With equal deadlines the order is as before.

Counting the late answer was considered and is not enough, because a node does not begin a command whose time has run out.

## The cost

After a failure, one call may overtake older ones. Calls that overlap were never promised an order.

## The starved drill

The first run's record was not kept. The same scene and seed, with all 15 nodes and the load confined to one core, gave up in the same way in each of three runs:
without this fix, with it, and with an earlier version that has none of the recent changes to listeners, routes and reads. The patience was 3, 5 and 3 minutes.

The records of the first two show overload, and no single stuck range. Over 90% of the Go clients' calls, which have a deadline of one second, failed, and so did most calls through JSON.
In the first, that held for the other ranges as well as for the one that was named. The drill names whichever range has had no luck when its patience ends. Checkout got about 100 of its 200 writes a second.
Neither run found a wrong answer or a lost write. Most errors were `unreachable`, and whether connecting again and again adds to such an overload was not examined.
Alone on four cores the scene passes in 32 s.

## Review

An independent review saw the test fail without the fix, and found no promise of an order that the new probe breaks. It found that the fix widened [1320](1320-one-side-of-a-restored-range-was-never-found.md), which is now fixed.
