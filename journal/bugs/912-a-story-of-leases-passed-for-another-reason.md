# A story of leases passed for another reason

- Bug: review-912
- Status: fixed
- What happened: A story that demands a refusal for lack of a lease passed only because its range had no leader.
- Test: `TestStoryAReplacedStandbyCannotRenewANodeWithAnOldMap` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [721](721-old-disks-of-a-voter-and-a-former-voter.md) read every story that stops the metadata range.

## The cause

The story restarts all of a range's nodes with an old map of the fleet, while the metadata range is down. Such a range now waits for the metadata range, and refuses everything, with or without a lease.

## The fix

The story hands each node a confirmed map of its cell, and demands that the range has a leader before it checks the refusals.

## The tests

The new demand fails if the nodes are not given that map.

## The cost

None.

## Review

A second independent review compared the changed stories with their earlier forms, and ran them. This story keeps its demand for refusals and adds one for a leader, so it is stricter.

`TestStoryRangesServeWithoutTheMetadataRange` and `TestStoryAStreamFlowsBetweenCellsWithoutTheirMetadataRanges` keep every demand and limit, and now restart their nodes both in turn and together.
They are stricter than after 721. They still ask less than before 721 in one respect: nodes that restart together are handed a confirmed map. Without one they now wait, which is the cost of that fix,
and `TestStoryARangeThatRestartsWholeWaitsOnlyForTheMetadataRange` checks that wait.
