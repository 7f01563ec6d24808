# An empty node could not be removed after a moving range had left the cell

- Bug: replication-10
- Status: fixed
- What happened: `node remove` said that an empty node held a replica, because the planner still had a move for a range that the cell had given up.
- Test: `TestAnEmptyNodeCanBeRemovedAfterAMovingRangeIsGivenUp` in `internal/control/controller`
- Found by a random generator: no

## How it showed

A review found it with a test of the controller.

## The cause

The planner ended its work on a range only when it saw that range. Splits and transfers of leadership were kept in the same way.

## The fix

Each plan first drops all three kinds of work for ranges that are no longer in the map.

## The tests

The test fails without the fix.

## The cost

Each plan builds one set of range IDs.

## Review

An independent review read the change, saw the test fail without it, and found no fault.
