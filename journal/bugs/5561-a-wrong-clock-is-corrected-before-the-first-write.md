# A wrong clock is corrected before the first write

- Bug: review-2751; [2751](2751-a-node-that-starts-behind-leaves-a-write-in-doubt.md) says who found it and how it showed
- Test: `TestANodeWithoutTheCellTimeLeavesNoWriteInDoubtForItsDate`

A client learned that its clock was wrong only from the refusal of a write. If that answer was lost, the write was in doubt, and had to keep an ID that no range would accept.
That held for every door and for any program with the Go client, and also for a clock that was ahead.

A node's welcome now has the cell time, once that is agreed. If it is over 30 s from the client's clock, the client takes it as it would that refusal, when it first needs an ID on the connection.

| Other option | Why not |
| --- | --- |
| Refuse writes until the node has the cell time | A node without replicas has none while the metadata range is down, and must serve then. |
| Take a new ID if the old one must already have been too old when it was first sent | The cell's clocks may have stepped between the two attempts, and the write would be applied twice. |

A clock that steps while a connection is open is still corrected only by a refusal. A node's own clients use the cell time, which one machine's step does not move.

**Cost.** A welcome has 8 more bytes, which released clients skip.
