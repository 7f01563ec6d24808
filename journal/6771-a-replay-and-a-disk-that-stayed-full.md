# A slow replay, a disk that stayed full, and a slow controller

## A shard's replay

[6321](6321-carts-at-the-peak.md) left it seven times as fast as at `3d686ac4`, and supposed that the chain of commands was the rest. A log of each command showed a larger cause: the first ones took up to a second each.
The shard counts as adopted, so its replay passed the valve for a lost cell's clients, which starts at 50 KB/s. It now passes the streams' valve, which is open until the cell refuses its own.

| 25,000 dropped orders of 16 KiB, 20 ms apart | Reopened after, s | Beside |
| --- | --- | --- |
| `3d686ac4`, in an earlier test on another machine | 137; 140 | |
| As 6321 left it | 19; 16; 17 | Two stampedes, on the same disk |
| The streams' valve | 22; 26; 18 | Two heavier stampedes, on a host that took time away |
| **And eight commands at once, and a sooner second question to the old cell** | **15; 12; 13** | Six fleets with their files in memory |

The median is ten times as fast, and the worst run nine. The rows had different neighbors, and the last had eight cores and not six, so they do not show what each change gains.
With 10,000 orders on three busy cores, the valve alone took the time of the writes from 11.7 to 8.0 s (one run each). Small carts were not timed.

## core-7

After a node had caught up, `disk_full` came and went. A snapshot's tables hold their values inline, and Pebble keeps them so once a table refers to any blob file. The room kept for compactions was the size of the first level below 0 that had anything.
`Reclaim` emptied the upper levels, so that became the whole store, the disk counted as full, and `Reclaim` ran again. The room now counts every level, and `Reclaim` moves such values to blob files.

The node was whole after 27, 51, 55 and 104 s before, and after 35, 49, 49, 61 and 61 s now. We watched the last for another minute, and it stayed so. With no writes at all, the values stay inline, and the disk can stay full.

## stress-1

The question whether a slow controller has its majority had half the time of the status that had just failed, and one attempt. A node outside the metadata range had also just forgotten the controller. It now searches, and asks twice for 1.5 s.
We found that by reading. The script passed three times before the change, twice on one core, so only the new unit test shows the difference.

## load-5

Its mark was `ByChance`, so its script could fail nothing. The script is now an unmarked soak test, which fails if callers see errors. Twelve runs on a quiet machine gave no verdict, because we stopped them after 190 s. On three cores of a busy machine, `8defe093` failed it with 16,289 errors at 8,180 writes/s, and this code had none at 16,377 and at 13,682. Two runs are too few to call the bug gone.
