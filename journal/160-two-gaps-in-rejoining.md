# Two gaps in rejoining

Journal 051 ended with two faults that we had only read in the code. Both were real.

## The founder's first disk
A story copies the founder's disk while it is the cell group's only voter, and restores it behind a cut. The first seed failed
with two leaders of one term. We had let a sole voter listen for 500 ms and then believe itself. No other range ever has one voter,
and an old list of three or five leads to the present by way of its members.

That disk is the same, byte for byte, as one that lost its power at that moment. The first must wait and the second must go on, so
only other nodes can tell them apart.

| Option | |
| --- | --- |
| Always wait for an operator | Safe. But a power cut in the first seconds of a cell would need one, and `TestPowerLossWhileForming` rightly forbids that. |
| Found again under a new cell id | That is the second history, with a label. |
| **Ask every node in its map and every join address** | Chosen. All must answer, and none may have a newer map. |

Package rejoin now never believes a sole voter. Package membership, which knows the addresses, vouches for it. A node that has a
map on disk and has yet to read it says so, or it would pass for a witness that knows nothing.

**What is left.** A founder with no join address, copied before anyone joined, has nobody to ask. It waits until a node with an
empty disk asks to join. If that happens while it is cut off from the whole real cell, it is wrong. Nothing can tell that from a first start.

## A range that came as a copy was treated as a restart
A node is cut off during a split, and the log moves on. The leader dies. The survivor sends the node both halves, and the new half
then waited for the dead leader to show that its disk was not old. One node was down, and the range stopped for good.

A node that applies a split itself already knew better: the right side needs no inquiry if the split came after the parent's floor. The
host now remembers, for each replica that it ends, whether that had applied up to its floor. If so, every range that later arrives within its bounds, and
that this process has never held, is as new as if it had been split here.

The obvious shortcut, that a node which lacks a range has promised it nothing, loses writes. So does ours without the test of the
floor: `TestStoryOldDiskFromBeforeASplitAndALaggardMustWait` fails then.

**What is left.** A node that *restarted* after the split still needs both peers for the new range, because an old disk looks the same.
That is the stated cost of any restart (008), but it lasts until the copy has arrived.
