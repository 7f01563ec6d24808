# A restart beside a node that lags on a full disk stops reads

- Bug: review-2741
- Status: open
- What happened: One disk of three filled, and its node fell behind. The other two filled, and one of their nodes restarted. The cell then answered no read until space was freed.
- Test: `restart-beside-a-lagging-full-disk.sh`, in `TestScripts` of `internal/lab/knownbug/reproduce`
- Found by a random generator: no

## How it showed

[A check of the promises](2740-a-check-of-the-promises-in-the-last-session.md) played its scene *full-disks* at fa08224a, with seed 834081925. The first disk filled 10 s before the others, under load.
A restart of another node then stopped all reads for 15 s, until the scene freed the disks. The machine was not starved at the time. No acknowledged write was lost, and the cell recovered unaided once it had space.
P22 says that reads are answered when all disks are full and nodes restart on them.

The script shows it without load. These are its first three runs, all at fa08224a:

| `--log-size` | Written while the first disk was full | Keys that could not be read 20 s after the restart |
| --- | --- | --- |
| 64 MiB | 48 MiB | 20 of 20 |
| 64 MiB | 1 MiB | 0 of 20 |
| The default | 150 MiB | 20 of 20 |

Of two later runs at 46a5e0c6, on busy cores, one showed the bug and one did not. So its mark says that it shows by chance.

## The cause

This is from the logs, the status and the code. No trial patch has confirmed it.

1. A follower with an exhausted disk drops entries while its range can do without it ([1100](1100-one-full-disk-and-one-other-fault-stopped-reads.md)).
2. When another voter goes down, even for a moment, `markIfNeeded` in `replica/space.go` makes that follower store its whole backlog. Nothing checks that the backlog fits in its reserve.
3. The reserve runs out, and the node's log waits for space. Status shows the node as `node_stuck`.
4. The restarted node waits for the stuck node to show that its disk is not old, and gets no answer. So one node of three is left, although two are up to date and have their reserves.

`docs/operations.md` already warned of step 3 for a range "whose other node has died". It did not say that the range stays closed after that node is back.
In the scene, the lagging node had also used two thirds of its reserve 4 s before the restart. That is not explained, and did not happen in the script.

## Why it is open

It was found in the last session, by a review that wrote no fixes. No attempt was made.

A depleted follower could stop taking a backlog while it still has the space to vote and to answer a restarted peer. Its ranges would then wait only until that peer is back.
The risk is that a range whose other node is really dead would then answer no reads in cases where it does now.
