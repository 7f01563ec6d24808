# A sweep that keeps up

## The problem

The sweep walks a range's index of expiries in order of position, and got 256 entries in each tick of 50 ms. Beside a million keys that were not due, an independent test saw expiries reach the feed 77 s late.

## The options

| Option | Verdict |
| --- | --- |
| Order the index by time | Not built, though it is the only one whose cost follows the keys that are due. A write would have to carry its key's old expiry, and a range's entries would no longer be together for a split or a snapshot. |
| Keep each block's earliest expiry in the leader | Not built. Positions are hashes, so under a steady stream of expiries every block has one. |
| Larger pages at each tick | No. A node's ranges would have no common limit. |
| **Longer pages between ticks, within a quarter of the node's loop** | Chosen. |

Such a page looks at 4,096 entries, but reads no more than 256 rows, as before. The node's leaders share one every 4 ms at most, and take none while clients are crowded or disks are full.
That allows a million entries and 64,000 deletes a second. After a pass, a range rests for 5 µs for each entry that was not due, if that is more than the usual 10 s.

## Measured

Only by `TestASweepDoesNotWaitForATickAfterEachPage`, in simulated time: within a second it deletes all 5,000 due keys of 20,000, where it deleted 62. No fleet of real processes has run it with many keys.

## What remains

The target of 2 s is missed, since the pause between passes alone is 10 s. It needs the index by time. Nothing was measured at 50,000 expiries a second, or beside checkout.
