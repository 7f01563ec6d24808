# Two methods had one name, so no cell relayed a report to the directory

- Bug: review-2383
- Status: fixed
- What happened: A home that was cut off from the directory and from a span's standby stopped serving that span, although it could reach the directory by way of a third cell.
- Test: `TestStoryAHomeWithASchedulerRenewsItsLeasesByWayOfAThirdCell` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In a story for [2380](2380-a-restored-home-accepted-jobs-alone.md), a home got an empty answer from a directory that no cell near it could reach.

## The cause

A cell's span manager and its scheduler serve their methods at one address. Remote leases gave the scheduler a method `relay`, which silently replaced the span manager's.
The scheduler answered each relayed report with an empty object, which the home read as a renewal with no leases. The existing story of that detour runs without a scheduler.

## The fix

The scheduler's method is now `checkin-relay`. Two agents that serve the same name now cause a panic as they start, so any test with both would show it. The story fails without the fix.

## The cost

The new name is part of version 10 of the wire protocol.
