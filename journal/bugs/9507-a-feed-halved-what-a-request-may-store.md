# A feed halved what a request may store (shown-18)

An independent test found that a transaction could change the ttl of two values of 1 MiB in a table with a feed, where the manual allows four.

**Cause.** The entry has each value twice, in its row and in the feed's record. Twice 4 MiB does not fit in a frame of 8 MiB.

| Option | Result |
| --- | --- |
| Say so in the manual | Turning a feed on would go on breaking requests. |
| Entries of 9 MiB and frames of 12 | It changes what every connection may make a node allocate, the log's reserve, and the stored slots of a stream's spills. Not built. |
| Leave the value out of a change of ttl | Replicas would have to read as they apply. Not built. |
| Compress such an entry | The store's buffers point into entries, and would need a second copy. Not built. |
| **The row borrows the record's bytes** | Chosen. The record comes later in the entry and has the value whole, so the row needs only a distance and a length. Readers still copy nothing. |

An entry borrows only if it would otherwise pass its bound, so every entry that was possible before is encoded as before. Whoever encodes it again, for a stream or at the standby, finds the same loans.
A home counts the feed's copy until protocol 15 is active.

**Test.** `TestAFeedDoesNotHalveWhatARequestMayStore`. **Cost.** Such an entry is encoded twice. The feed's keys and about 150 bytes for each change still count toward the limit.
