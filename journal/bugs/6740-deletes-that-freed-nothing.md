# Deletes that freed nothing for 90 s

- Date: 2027-01-10. Status: current. It explains the open finding of [6400](../6400-the-outside-checker-joins-the-project.md), and amends [5123](5123-deleted-data-kept-its-space.md).
- Repeat: `checker/run /tmp/checks full-slow full-deletes`.

## The problem
After every key of a full cell was deleted, its three stores once kept all their space, and it refused writes for over 90 s. The machine had been starved just before. The record of that run is gone, so we cannot say which of these it was.

| Cause | How it was shown | Fix |
| --- | --- | --- |
| A node rested for three times as long as its last `Reclaim` had taken, up to two minutes. The first one begins as the disk fills, before anybody deletes. | With syncs of 1.5 s for the first 45 s of a full disk, writes were refused for 111 s after the deletes. With the fix it was 4 s. | It rests for 10 s at most. |
| A consistency check holds a snapshot of Pebble, which keeps every row that is deleted after it. A check works for a twentieth of the time, and up to eight wait. | With only the first fix, `full-deletes` took 62 s. In the next run, a log of each `Reclaim` showed up to four snapshots open, and nothing freed until the oldest closed. | A node that is short of space gives up its checks. |
| Rows that a snapshot has kept end in the last level, beside their deletions. Pebble rewrites such a table only if a tenth of its keys are deletions. | A test deletes 40 of 500 large rows under an export. None of their space ever came back. | `Reclaim` writes the first key of each such table again, and runs once more when the snapshot has closed. |

The second fits best, since all three replicas begin a check at the same entry. The checker asks for one every 20 s, where the default is 6 hours. But a full node with large ranges is nearly always in one, for up to a gibibyte at a time.

## Options
| | Verdict |
| --- | --- |
| End the rest early once much has been deleted | Not built. The store does not know a deleted row's size. A pass uses one thread, so the rest was saving little. |
| Hurry the checks while the disk is short | Not built. Eight of them may have 8 GiB to read. |
| Compact the last level directly | Pebble's `Compact` leaves a table there alone unless one above overlaps it. |

## A wrong guess
We first blamed the rest alone, because it reproduced the symptom. Playing the original scene again showed that it was not all.

## What remains
- A node that stays short of space compares none of its replicas, and so finds damage only when it reads it.
- A snapshot that is being sent still holds the deleted rows until it ends.
- A blob file is not rewritten in its first 30 s.
