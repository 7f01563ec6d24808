# A node with a full disk

2027-01-01. Status: current. It replaces "a failed write ends the process", where the cause is a lack of space.

```sh
go test ./internal/lab/sim -run TestStoryARangeWhoseDisksAreExhaustedStillAnswers
go test -tags e2e ./cmd/cellstone -run TestNodesStayUpAndStartOnFullDisks    # as root, on ext4 and tmpfs too
cellstone drill bad-disk --only most-full
```

## The problem
In outside use, a job filled three disks of 2 GiB. The nodes then restarted once a second for ever. With most disks full, writes timed out
instead of being refused. There were three causes:

1. Any write that found no space ended the process, and starting needs writes too: the log rewrites its last segment, and Pebble makes a
   new manifest.
2. A node only deleted a task's files once the scheduler had recorded the exit, which takes a write. See [552](552-evicting-tasks.md).
3. A follower with almost no space dropped all entries, even when the range could not commit without it:

```
leader            two followers, disks exhausted
  entry 41  --->  dropped
  a write arrives: evaluated, "disk_full". The answer waits for entry 41, since the evaluation saw it.
  a read arrives:  waits for entry 41 too
  2 s later:       both end as "interrupted", and the client tries again until its deadline
```

Our drills missed the third because `all-nearly-full` left the disks above the line at which followers drop entries, and `all-full` only
checked that the cell came back afterwards.

## How others solve it
- **CockroachDB** exits, and refuses to start until an operator deletes its [ballast file](https://www.cockroachlabs.com/docs/stable/cockroach-debug-ballast).
- **etcd** raises a [NOSPACE alarm](https://etcd.io/docs/v3.5/op-guide/maintenance/#space-quota) at a quota, and then serves only reads and deletes.
  It also keeps its next log file preallocated. A disk that is really full still ends it.
- **RocksDB** [turns read-only](https://github.com/facebook/rocksdb/wiki/Background-Error-Handling) when a flush finds no space, polls the
  disk, and resumes by itself.

We need more than read-only files, because a Raft group cannot answer a read until it has elected a leader and committed one entry.

## Options
| Option | | |
| --- | --- | --- |
| A ballast file that the node deletes by itself | not built | The space is then free for anybody. The program that filled the disk is usually still writing, and takes it first. |
| Wait for space, and nothing else | not built | The node stays up, but cannot vote or start, so it answers no reads. |
| Give the store a partition or a quota | not built | It takes root and a prepared machine. It is still the best arrangement, and `tasks/` may be a separate mount. |
| Refuse writes without asking a majority | not built | Refusals would be prompt, but reads would still wait behind the entry that cannot commit. |
| **Preallocated files that are renamed into use; other writes wait** | chosen | The blocks are never free. `fallocate` with `KEEP_SIZE` leaves the length at zero, so neither the log nor Pebble can tell such a file from a new one. |

It costs about 95 MiB of each disk with the default settings (derived: 20.6 MiB for the open segment, three more in reserve, and twelve files of
1 MiB). Appending 32 KiB and syncing took a median of 820 µs to a plain file and 835 µs to a preallocated one, with five runs of each that
spread from 664 to 1,006 µs (measured on ext4, on a busy machine). So we saw no cost on the write path.

The reserve lasts only if little is written. So an exhausted follower takes just the entries that the range needs it for, and heartbeats
now say that a disk is exhausted, so that the leader refuses deletes too and stops sweeping expired keys. A node that is down no longer counts
as having space: with one node down and one full, the leader used to accept writes that could not commit.

## What we got wrong on the way
- We counted three files for each start of Pebble. A real full disk showed a fourth: it creates an empty log even with its log turned off.
- We assumed that opening Pebble writes only small files. Then `bad-disk/most-full` failed once in five runs: a restarted node did not come up until its
  disk was freed. The times of its files showed a compaction that had begun inside `Open`. Pebble replays its empty log with a flush, the flush starts
  any compaction that is due, and `Open` waits for that. The store now deletes the empty log first (`TestOpeningDoesNotWaitForACompaction`).
- The injected disk counted only the length of files, so it refused writes to preallocated blocks, which no real disk does. It now counts
  those blocks, both as used and as writable. Tests on real ext4 and tmpfs check the same behavior without it.

## What is left
- The reserve is enough for three starts on a disk that stays full. After that a node waits for space before it serves. (Fixed in [1106](bugs/1106-the-fourth-start-on-a-full-disk.md).)
- A full node that has to catch up, because another node of its range died, can use its reserve up. It then counts as a hung disk until there is space.
- A log file has room for one entry of the largest size beyond its usual length. If several such entries, of different ranges, end a file just as the
  last block of the disk goes, the log waits for space too.
- A compaction that waits keeps its unfinished output. (Fixed in [1104](bugs/1104-a-compaction-took-the-last-space.md).)
- Copy-on-write file systems (btrfs, ZFS) and thin volumes do not honor preallocation, and may report the lack of space at a sync. That still ends
  the process, because a failed sync cannot be repeated safely. We tested none of them, nor XFS.
