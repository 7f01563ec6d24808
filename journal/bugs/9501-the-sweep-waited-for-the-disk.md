# The sweep waited for the disk (store-1)

An independent test of one cell let 5,000 keys a second expire that were not in memory, on disks that took 1 ms to read. Other writes stalled for up to 1.4 s, and leaders changed.

**Cause.** The sweep read each row on the event loop, and a page ended only after 256 or 512 of them.

**Fix.** A page stops at the first row that has not been fetched, and lists those that it would read next. Up to eight readers fetch them in the background, and the next page goes on. A node starts no page while 16 are at work.
Any page, a purge's too, also ends after 5 ms. After such a page the node's other ranges wait four times as long, since hundreds of short pages would fill the loop as well.

**Options.** Time alone would sweep about 200 rows a second on that disk. Setting cold rows aside, to be deleted when they arrive, saves a second look at the index. But a pass could then end before its rows were read,
and an index entry would seem stale whenever a client had written its key meanwhile. A fetch that is only advice changes no decision.
The first version skipped the fetch for rows in the cache. What is there depends on a random hash, so a seed no longer gave the same run twice. Always fetching is simpler, and moves those lookups off the loop too.

A page that stopped halfway first listed only the rest of itself. The next then stopped halfway too, and went on at once, so a crowded node swept twice its pace. It now lists a whole page.

**Tests.** `TestTheSweepDoesNotWaitForTheDisk`, `TestACrowdedNodeSweepsAboutAPageAtEachTick`. The simulation's sweeps now go through the fetch too.

**Cost.** Each page waits for a goroutine, and each row is looked up twice. **What remains:** the loop still seeks in the expiry index, reads a purge's first block and searches a feed for what to trim. Each is a few reads, and is followed by that rest.
A repeated scan still reads the keys that were written into its dead stretch.

## At 50,000 expiries a second, they come later

`BenchmarkExpiry` with `-expiry-time 10s`, on 32 cores, with the two programs in turn. The later one also has others' changes of that hour. The host withheld much CPU time in the first two pairs, and little in the third.

| Seconds until an expiry reaches the feed | Median | Worst |
| --- | --- | --- |
| Before | 0.27, 1.10, 0.21 | 4.7, 2.4, 0.6 |
| After | 1.85, 1.98, 0.54 | 7.2, 12.6, 1.6 |

CPU time for each key did not clearly change. The likely cause is that a fetch begins only when the rest after the last page has ended. Commit 7b9cf9c1 begins it at once. It has been neither measured nor simulated, and so is not in use.
