# A bound on stored answers

- Bugs: shown-11 and wire-1, from independent tests. `import --if-absent` of 400 existing keys stored 160 MiB and stopped every write. Redis GETs that shared a batch with writes were stored likewise.
- Tests: `TestStoryADiskThatAnyKindOfRecordHasFilledEmptiesUnaided`, `TestNoCommandOfAPipelineFailsOnceItsRangeHasNoRoomForAnswers`

A repeat gets its first answer for ten minutes (P4), so a request of 50 bytes can store a megabyte.

| Option | Result |
| --- | --- |
| Store only the version or the hash, as the report proposed | Tried in [5011](bugs/5011-records-that-filled-the-disk.md). It breaks P4 once the key has changed. |
| Store the value only when its row is replaced | Exact, and free for the import. But every write over a large row must look for a mark, on standbys too, a delete could pass the limit of an entry, and a read and a write of one key still has no bound. Not built. |
| Never mix Redis's reads and writes | A round of replication for every two commands of a tag. It leaves the other interfaces. Not built. |
| A fixed share of the disk | It refuses loads that fit well today, and one table's flood takes checkout's share. Not built. |
| **Each table may keep as much as is still free** | Chosen. It is the dynamic threshold of a switch's shared buffer. |

A node counts what its leaders have stored of answers over 1 KiB in the last 20 minutes, and triples that for what it stores as a follower. A write whose answer would take its table past the free room is refused as `disk_full`, and changes nothing.
Small answers are never counted. There is no new format, and a restart forgets the count, which lets a table take half of what is left.

The two callers that had not asked for those values go on without them. An import asks by a read whether the key exists. A Redis lane runs the batch in halves ([9509](bugs/9509-a-large-answer-refused-its-neighbors.md)).

**wire-1 is bounded, and not gone,** so its mark stays. Such GETs are stored while there is room, and take their table's share.
We first replaced the mark by a test that none is stored once the range refuses them. A second reader saw that this could never fail.

**Cost.** One sum over a write's items. At the bound, a mixed Redis pipeline takes about two round trips for each command.

Checkout at 100,000 writes a second for 15 s, on two cells of three nodes and 32 quiet cores. The candidate also has the bound on the delete log, and the shared buffers of [9502](bugs/9502-each-leader-kept-its-largest-write.md). The two programs took turns.

| | Writes for each core-second | p99, ms |
| --- | --- | --- |
| Before | 12,410, 15,778, 16,446 | 93.7, 14.8, 14.5 |
| After | 16,174, 16,488, 16,713 | 16.3, 17.2, 15.7 |

The first run was disturbed. The rest show no cost in CPU time, and a p99 about 1.5 ms higher, which three runs cannot tell from noise.
