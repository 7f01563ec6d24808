# Whom a cold directory waits for

A directory that has restarted cannot tell a power cut from a restore. It used to wait only for cells that had not been failed over, and
meanwhile renewed the leases of spans whose followers it had heard. A model ([3093](3093-a-model-of-restarts-and-restores.md)) shows the hole in nine steps:
a failed cell comes back and becomes the standby, the home and the directory are restored to before that, and the home serves without its last write.

So a cold directory now waits for every cell, and confirms, renews and changes nothing meanwhile. The question is how an operator ends that wait.

## Options

| Option | Result |
| --- | --- |
| A vouch or a forgetting is stored until its cell reports. This was the first trial. | An independent review broke it on 5 of 5 seeds. A restore brings the excuse back after the cell has returned and become the home. |
| Every excuse lasts one era. | Safe, but after each power cut the whole fleet waits for a cell that was lost years ago. |
| A forgotten cell can never return. | Safe, but users of the first release can salvage and fail back such a cell, and would have to found it again. |
| **A vouch lasts one era. Forgetting retires the cell, and one that returns joins like a new one.** | Chosen. |

A restore can bring back a retirement too. That is harmless for the same reason that it can bring back a map without a new cell: two other cells
store the return before the cell gets a copy ([3091](3091-two-cells-store-a-fence-and-a-new-cell.md)). The mark is in the map and not in the ledger, because a cold cell must skip
a retired one while the directory is down, and a replaced directory must learn of it.

## A failover is a weaker excuse than a vouch

An operator may fail over a cell that is only cut off, so a failover says nothing of whether it has stopped.

- It excuses the cell only if no other is unheard. The trial let `--partial` write off two silent cells, which may be the two that stored a forgotten decision.
  Any failover is now refused while another cell is unheard. Before, that held only if the home was unheard too.
- It does not release the spans whose standby is in that cell. That older check looks needless now. Without it, the model finds two homes after
  one restore of the directory: the cell had inherited the span in a forgotten move.
- To fail over a cell that is failed already excuses nothing. Scripts repeat that command, and it says that it has changed nothing.

Two more ways to end the wait were found by reading, and are closed. A new cell could take the name of an unheard one that seemed to hold nothing.
And a replaced directory that had heard only a new cell called itself warm to the old cells, of which it knew nothing.

Warmth is no longer stored. It follows from the sets that an era clears, so it cannot disagree with them.

## The cost

A lost cell that is never forgotten stops the whole fleet at the next power cut, until an operator gives one command. Status names it.
The first release did not record a forgetting, and nothing in its map tells a forgotten cell from one that is away. So the upgrade repeats the command.
