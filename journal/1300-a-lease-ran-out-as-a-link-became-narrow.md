# A lease runs out as a busy link becomes narrow

- Bug: review-1300
- Status: open
- What happened: in the simulation, a home refused a write for lack of a lease, about 8 s after its link to its standby had become narrow.
- Test: `TestStoryAHomeKeepsItsLeaseWhileABusyLinkBecomesNarrow` in `internal/lab/sim`
- Found by a random generator: yes, `TestStoryAHomeServesBehindASaturatedLinkAndCanBeFailedOver`

## How it showed

A fix for [1223](1223-a-false-delete-after-the-clocks-went-back.md) changed the course of the story's first seed, which then failed. Without that fix, the story failed in the same way in 1 of 49 seeds, which is seed 59.
Only the standby can renew the home's leases in that story, and both directions of the link are saturated.

## The cause

It has not been established. In the trace of the first failure, the standby's cell went on answering renewals, but none of those after the link became narrow extended the lease in time. For the first 3 s the pulls in that direction still had limits of
100 to 200 KB and room for 1.4 MB each, on a link of 250 KB/s. So their answers probably filled the link's queue ahead of the renewals. It is a relative of [cells-2](1040-a-saturated-link.md).

## Why it is still open

No fix has been tried.

## The tests

The story is marked as expected to fail.

## The cost

There is none.
