# Callers of a dead cell

## The problem

The benchmark reported that a cell's callers placed nothing for 1.7 s after a cell died, against a target of 1 s. That figure did not measure the target: all its callers were in one cell ([3960](3960-a-flash-item.md)).
With callers in each of six cells, and carts on a schedule, the dead cell's callers stalled for 0.48 s after a kill and 0.45 s after a pause.

A schedule hides a real stall, though. A pool of callers who each wait for an answer are all stuck within moments, in the dead cell's shard or in a fetch from it, until their deadlines.

## The options

| Option (argued; only the last was built) | Against |
| --- | --- |
| Tell shops to use short deadlines | A fetch needs up to a second, and the default must be right. |
| End a call when its shard's probe is slow | An election or a slow disk would turn orders into `unknown`. |
| **End it when no node of the cell answers a lookup for 0.5 s** | A whole cell that pauses for a second now costs `unknown` for the carts in flight. |

Only a cart whose id is under 0.5 s old gives up its own shard, and only once another cell can take carts. So a held cart, or a later repeat, still waits. A fetch gives up when its home or its home's standby is dead.
With 45 waiting callers in each of six cells, the stall was 0.56 s in one run, and no failure took more than 1.4 s.

## What is left

On separate machines, at 267,000 carts a second, a dead cell's callers overloaded the other two, whose own callers then placed only 63 to 75% of their carts. A shard does not refuse visiting carts first.
