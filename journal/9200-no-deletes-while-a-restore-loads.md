# No deletes while a restore loads

## The problem

A restore stores whichever of its keys are missing. It does so again after a repeat, a failover, or a sample that it cannot find. So a key that a client had deleted came back (shown-6).
[8602](8602-deletes-during-an-unfinished-restore.md) lists five designs that fail. These three were weighed too.

| Design | Trouble |
| --- | --- |
| Each load is a request with an id, and is applied once | No client would notice it. But a record is at one position, so after a split one half can lose the rows and the other keep the record. A record for each tag doubles the restore, and all lapse within a day. |
| Deletes leave tombstones, and the sweep pauses | It needs the same mark as a refusal does, and changes what feeds, salvages and backups see. |
| Nodes refuse by their own maps | A new leader with an old map would take the delete. |
| **The table's record names the restore, and each range stores that** | Chosen. |

## The design

A table's *fill* is a number that only rises, and is odd while a restore may load it. It reaches a range through its log, so the order of a delete and a load is the log's: a load is taken only while the fill is odd, and a delete or a ttl only while it is even.
A new home gets it with its role. In a fleet it follows from `filled_by` and the count of ended restores, so an end or an abandonment revises no span, and cannot miss a range.
A group's range leaves to the node which of its tables is meant, and turns away a node whose map is older than its own fill.

The fills last until the restore ends. An inventory's own books are exempt, because its repair must delete some, and corrects any that come back.

## Wrong guess

I first followed 8602, and gave the claim a phase after the load, in which tables took deletes and a repeat loaded nothing. An independent test destroyed a cell during the inventories' repair, and the repeat
exited 0 with 496 keys of 1,000 (fix-27). Any time at which a run may be repeated, and may not load, is such a window. So there is none now, and the code is shorter.

## What it costs

- Clients get `forbidden` for deletes and ttls in the tables that are being loaded. A new code would be clearer, but earlier clients cannot decode one.
- A restore makes one more decision, and one more step in each range. A range that was restored has up to six more bytes in each entry.
- Until protocol 15 is active there are no fills, and the bug stays.
- If a lone cell's metadata range goes back to before a restore, and a table's range does not, that range refuses deletes until its table is dropped.
