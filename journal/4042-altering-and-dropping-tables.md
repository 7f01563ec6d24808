# Altering and dropping tables

## The problem

A table's policy was fixed, and no table could be removed. Maps are merged record by record, so a record that is simply deleted comes back with the next cell that reports.

## The decisions

These were argued. Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does a range learn of a new policy? | With its role, so every span gets a revision. A new home then has it before its first write. | A leader that read its node's map could take writes before that map came, which would be a gap in a feed. A cell that stands alone does so, because it has no new homes. |
| When is a name free? | Once every home range has a role that serves nobody. | To wait until each cell has stored the drop is not enough. A span with no standby needs no lease, and its range can be cut off from its own cell's map. |
| How does a client tell the new table from the old? | Nodes add the count of drops to the era in their routes, which released clients already compare first. | To begin at a later epoch would change four places that take epoch 1 to mean a new span. |
| What stops a node with an old map from writing to a dropped shared table? | Each command says how many of its group's purges the node knew of, and the range checks that. | A new prefix for each incarnation would need the same sweep, and backups, salvages and feeds would have to understand it. |

A purge counts as done only once the standby has its deletes. Otherwise a failover would bring the keys back into the next table of that name.

## What is left

A shared table cannot be altered, since its keys would have to move to another group. Inventories cannot be dropped. A purge reads the whole group, a page at each of its leader's ticks. The record of a dropped name stays in the map.
The keys of a shared table whose name was given to another, while the directory had forgotten it, can be listed or purged only after that other has been dropped.

## What an independent check found

- In a cell that stands alone, a client never found about half of the tables that were created again. We had ordered their spans by table ID, and those wrap every second. They are now ordered by the count of drops.
- There, a write was acknowledged just after the drop had ended. Each node had fetched the map, but a node gives up ranges only for a confirmed one. The drop now waits for that.
- A standby that is cut off answers remote reads of a dropped table, even once there is a new one. It has no lease, and to wait for it would let a dead cell keep the name for ever. We weakened the sentence in [tables.md](../docs/applications/tables.md).
