# A move to a node that had lost its room never ended

- Bug: review-1201
- Status: fixed
- What happened: A repair went on offering its snapshot to a node that declined it for its size, although other nodes had room, so the range stayed one replica short.
- Test: `TestARepairLeavesANodeThatHasLostItsRoomSinceTheMoveBegan` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review of [1103](1103-snapshots-filled-the-disks.md) shrank a node's free space after a repair had chosen it, in the controller's model of a cell. Ten minutes later, two ranges still had their dead replica.

## The cause

Placement looked at a node's room only when it chose the node. It called a move off if the node reported a full disk. But a node now declines a snapshot that would fill its disk, so it never reported one.

## The fix

A node's survey lists the ranges whose snapshots it has declined for their size in the last minute, and which still would not fit. Placement calls such a move off, and does not choose that node for that range meanwhile. Status counts such a replica as stranded.

Comparing the node's room with the range's size would not do. A transfer that is going well uses that room up, and would be called off halfway. The two estimates of a range's size can also differ.

## The cost

A survey has one more field.

## Review

An independent review read the change, and found no fault.
