# One product again

## The problem

8defe093 had about 130 fixes for lost data and wrong answers. 3d686ac4 had carts, the change feed, images, backups to buckets and a write that costs half as much, but none of those fixes. Commit 413acc76 had set it aside.
Reverting that gave conflicts in 199 files. Two readings of both trees also listed 33 faults in code that merged cleanly, such as a range that is installed with no rows.

## How it was joined

| Option | Verdict |
| --- | --- |
| One feature at a time | The map's deltas, the backfill and the stored formats depend on each other, so each step would need a migration. |
| Carry the fixes over to 3d686ac4 | The same work, but a fix that was missed would vanish with its test. In a revert, the test stays and fails. |
| **One revert, committed with its conflict marks** | Five parts were resolved side by side, and each choice has a diff. The price is about 45 commits that do not build, which `git bisect` must skip. |

Each part has an entry: [the store](6110-own-ids-stay-in-pebble.md), [evaluation and the client](6120-evaluation-and-the-client-in-the-merge.md), [the node](6130-the-node-and-replication-of-two-lines.md),
[the fleet](6140-the-fleet-in-the-merge.md), and [control, jobs and backups](6150-control-jobs-and-backups-in-the-merge.md). Merges of ranges, the files for own ids, and copies with two voters were deleted.

Features with a known wrong answer were first closed behind one environment variable. Each was opened once it was mended, and the variable is gone.

Two checks were cheap, and are worth repeating:

- `TestPinnedFormats` came with 3d686ac4. Run on 8defe093, it lists every JSON field and constant of that release, and a comparison shows what the merge dropped. That was only the old backfill's pages, whole maps in messages, and the formats' numbers.
- Text that one line had moved hid the other's fixes, just as code did. The systemd unit had become a file, and so lacked the line that lets a node restart beside its tasks.

## What it costs

Each pair of commits took turns on 32 quiet cores, three runs each. The merged code is 4ed84926, and it ran beside both parents.

```sh
taskset -c 0-11 cellstone dev up --detach --cells 1 --nodes 3 --batch 0 --netem=false     # 30 nodes had cores 0-19
taskset -c 20-31 cellstone bench checkout --rate 60000 --duration 20s --items 200000      # 30 nodes were offered 30,000
```

For own ids, the load was built with a prefix before each id in `celltarget.sender.NewID`. Every run completed its rate, with no error and every answer right.

| Writes per core-second | 3d686ac4 | Merged, beside it | 8defe093 | Merged, beside it |
| --- | --- | --- | --- | --- |
| 3 nodes, dated ids | 34,425; 39,764; 30,463 | 31,626; 35,857; 34,945 | 13,916; 15,824; 17,212 | 32,620; 34,030; 37,426 |
| 3 nodes, own ids | 35,549; 32,519; 27,516 | 22,993; 24,632; 30,852 | 14,027; 13,597; 16,047 | 21,736; 26,157; 23,116 |
| 30 nodes, dated ids | 10,002; 9,567; 8,673 | 10,265; 9,357; 10,923 | 1,794; 1,759; 1,742 | 10,164; 10,071; 9,456 |
| 30 nodes, own ids | 9,687; 10,136; 9,458 | 10,200; 8,581; 10,035 | 2,078; 1,775; 1,749 | 9,113; 10,038; 9,741 |

| p99, ms | 3d686ac4 | Merged, beside it | 8defe093 | Merged, beside it |
| --- | --- | --- | --- | --- |
| 3 nodes, dated ids | 13.4; 12.7; 14.3 | 14.5; 12.8; 12.9 | 10.8; 7.9; 7.1 | 13.0; 13.9; 12.5 |
| 3 nodes, own ids | 12.8; 13.8; 13.8 | 14.1; 16.8; 14.7 | 8.6; 9.3; 7.2 | 16.6; 14.7; 41.2 |
| 30 nodes, dated ids | 15.0; 15.4; 15.6 | 14.9; 15.3; 14.8 | 20.7; 17.9; 17.4 | 14.9; 15.0; 15.3 |
| 30 nodes, own ids | 15.2; 15.0; 15.1 | 15.0; 15.6; 15.1 | 23.9; 16.0; 17.8 | 15.5; 15.0; 15.1 |

| The longest stall on 3 nodes, ms | 3d686ac4 | Merged, beside it | 8defe093 | Merged, beside it |
| --- | --- | --- | --- | --- |
| Dated ids | 18; 75; 15 | 89; 29; 15 | 15; 13; 10 | 30; 16; 13 |
| Own ids | 26; 22; 29 | 95; 93; 141 | 13; 12; 27 | 82; 55; 161 |

- With dated ids the fixes cost nothing that these runs can show. The medians are 2% and 7% above 3d686ac4's, which is within the noise.
- Own ids cost a quarter more than on 3d686ac4, which kept them for only 10 minutes, in files.
- **Own ids stall three nodes for 55 to 161 ms, in all six runs.** Neither parent does. We did not trace it. The likely cause is the spill of their records into Pebble.
- **On three nodes, p99 is about 1.6 times the release's,** because rounds are paced. At 5,000 writes a second on a busy host, the median was 11 ms, where the release had 4.5.

The runs lasted 20 s, so they say nothing of a full window of own ids.
