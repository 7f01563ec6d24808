# Status counted an empty disk as a spare

- Bug: replication-5
- Status: fixed
- What happened: While a wiped node was being rebuilt, status said that the cell could lose one more node, and losing one stopped its ranges.
- Test: `TestANodeThatLacksAReplicaIsNoSpareForIt` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review wiped one node of three, read "can lose 1 more node", and killed another. Six of the seven ranges stopped.

## The cause

`can_lose` left out replicas that waited for their peers, but not those that a node did not have at all.

## The fix

A node that reports neither a range nor the parent that it splits from is no spare for it, and the cell is not settled meanwhile. If the range has a leader, or is new,
such a node still counts toward the bare majority. Its report may only be late, and a figure below zero would raise a false alarm.

A replica that has fallen behind on a *full* disk was still counted. That is suspects-8; see [1101](1101-status-counted-a-replica-on-a-full-disk.md).

## The tests

The test reports a node that has only the metadata range. It was marked as expected to fail before the fix.

## The cost

`can_lose` can be 0 for a moment after a table is created.

## Review

An independent review reran the script with real processes, and it no longer showed the bug.
