# A restart beside a node that lags on a full disk stops reads

- Bug: review-2741
- Status: fixed
- What happened: One disk of three filled, and its node fell behind. The other two filled, and one of their nodes restarted. The cell then answered no read until space was freed.
- Test: `TestStoryADepletedDiskTakesNoLongBacklogWhileAPeerRestarts` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[A check of the promises](../2740-a-check-of-the-promises-before-the-sixth-fixes.md) played its scene *full-disks* at fa08224a, with seed 834081925. The first disk filled 10 s before the others, under load.
A restart of another node then stopped all reads for 15 s, until the scene freed the disks. The machine was not starved at the time. No acknowledged write was lost, and the cell recovered unaided once it had space.
P22 says that reads are answered when all disks are full and nodes restart on them.

The script `restart-beside-a-lagging-full-disk.sh`, in `internal/lab/knownbug/reproduce`, shows it without load. These are its first three runs, all at fa08224a:

| `--log-size` | Written while the first disk was full | Keys that could not be read 20 s after the restart |
| --- | --- | --- |
| 64 MiB | 48 MiB | 20 of 20 |
| 64 MiB | 1 MiB | 0 of 20 |
| The default | 150 MiB | 20 of 20 |

Of two later runs at c95c0a19, on busy cores, one showed the bug and one did not. So its mark says that it shows by chance.

## The cause

1. A follower with an exhausted disk drops entries while its range can do without it ([1100](1100-one-full-disk-and-one-other-fault-stopped-reads.md)).
2. When another voter went down, even for a moment, `markIfNeeded` in `replica/space.go` made that follower store its whole backlog. Nothing checked that the backlog fitted in its reserve.
3. The follower's log then waited for space, in one of two ways. It used up the files of its reserve. Or the backlogs of several ranges arrived together, and made one write that outgrew the open file while the reserve still had files.
4. The restarted node waited for the stuck node to show that its disk was not old, and got no answer. So one node of three was left, although two were up to date and had their reserves.

It is a race, and reads went on if the restarted node heard from the lagging one before that stuck. So the script now also fails if status shows `node_stuck`.

In the scene, the lagging node had also used two thirds of its reserve 4 s before the restart. That is not explained.

## The fix

A follower with an exhausted disk now drops a backlog that would make its log wait (`multiraft/reserve.go`). A backlog is entries that were committed without it. To Raft that is a lost message, so no data is at risk.

- The leader's mark says whether more than 1 MiB of committed entries must follow the message. A follower that has only its file for a restart left drops such messages. It still takes short backlogs, so a range whose disks are all depleted outlives the death of a node.
- A write holds either one message of a backlog, or several that fit in a quarter of a segment.
- A follower whose log is in the last file of the reserve lets no backlog into the last quarter of that file.

Nothing changes on a disk that is not exhausted.

## Attempts that were not enough

With the first rule alone, the script still failed in 2 of 5 runs in which the node stayed down for 4 s. One of those never logged `reserve_nearly_gone`, which showed the write that outgrows its file.

With a limit on writes added, it passed 12 of 12 such runs. But the lagging node still stuck in the scene, whose log has segments of only 512 KiB, which short backlogs can fill. That led to the third rule, and to a lower limit for small segments.

## The tests

Each of these stories in `internal/lab/sim` fails without its rule: `TestStoryADepletedDiskTakesNoLongBacklogWhileAPeerRestarts`, `TestStoryAnExhaustedDiskTakesABacklogInSmallWrites` and
`TestStoryABacklogDoesNotFillTheLastFileOfTheReserve`. Two more check that a backlog is still taken if it is short, or once there is some space. The simulated disk has no reserve, so these check only what the node stores.
The script shows the outage with real processes, and stays in the soak test. The scene passed with its first seed, and no node stuck.

## The cost

- If a range's other node is really dead, a lagging follower now stops short of the end of its reserve. With the default log, a backlog that needs the last 32 MiB of it used to fit, and no longer does. Those ranges answer no reads until a little space is freed, or the other node is back. A backlog that is longer still no longer stops the follower's other ranges.
- The context of an append can now be the byte 2 as well as 1.
- New entries are not limited, so several very large requests that are under way as the disk fills can still outgrow the log's open file.

A second reader went through the change and found no fault, but wrote no test to attack it.
That reader also found the changed script stricter than before, since it keeps its check and adds one.
