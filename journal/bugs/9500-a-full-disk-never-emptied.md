# A full disk never emptied (store-8, shown-20)

An independent test of one cell filled its disks with sessions, and went on deleting missing keys. Their retry records took the disks below half of
`--min-free-space`, and the cell then refused every write for good, with no live key. Another test reached the same line with a foreign file, and a feed outlived its retention.

**Cause.** Below that line the leader ran no sweep, to spare the log's reserve. But only the sweep turns the rings of records, deletes expired rows, trims feeds and purges tables.

**Fix.** The line was wrong: the reserve is touched only when no space is left, and a compaction has room down to an eighth of `--min-free-space`. The sweep now goes by that.
With room to compact, and no voter's reserve nearly gone, it does everything. Without, it does only what frees much by one small entry, such as a turn of a ring, and that within the range's ration.
On such disks it never moves an expired value to the delete log. The log gives way instead ([9500](../9500-a-bound-on-the-delete-log.md)).

**Not done.** The report also proposed to refuse deletes that change nothing. Their records now go in time, and a caller could not tell which deletes would be taken.

**Tests.** `TestStoryADiskThatAnyKindOfRecordHasFilledEmptiesUnaided`, in which a disk's space follows from what its node stores, and `TestTheSweepOfExhaustedDisksMovesNoValueToTheDeleteLog`.
Both scripts stay in `TestACellOutlivesWhatFillsItsDisks`.

**Cost.** A follower with no space at all, whose leader has some, may spend its reserve on the sweep until it reports that nearly gone.

**The first script of shown-20 no longer sets its scene.** It grew its foreign file until deletes stayed refused. With the fix, the feed gives its space up, and the file takes that too, until the store has 5 MiB.
The script now writes the file once. It fails on the last release, and passes with the fix.

**What remains** is full-follower-1, which the new test's model showed once only one disk was small. An exhausted follower takes no entries while its range can do without it, and a log cannot skip to its deletes.
To let it go on until no room is left only moves the line, and takes the room that a compaction needs. It would have to erase its replica and be copied again, and nothing tells it beforehand that the live rows fit. That was not built.
