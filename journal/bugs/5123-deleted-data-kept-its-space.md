# Deleted data kept its space

These are core-1 (also public-1), core-7 and half of core-3, and the store's half of core-6, found by an independent test of one cell.

**How they showed.** A full cell refused writes for as long as anybody watched after every key had been deleted. A restarted node whose disk was 60% full
never caught up. A node that had set its store aside had no room for new copies.

**The cause.** Pebble frees space only as a side effect of later writes, and those were refused. Nothing deleted `store.damaged/`.

**The fix.** While a node refuses writes or snapshots for space, it calls `Store.Reclaim`. That flushes, compacts each table to the last level, one at a time,
and has blob files rewritten at 5% garbage and not 30%. It does nothing unless something was deleted or a mebibyte was written since, and rests three times as long
as it works, unless a whole replica has gone. The node deletes a damaged folder once all its ranges have had leaders for 30 s, because a leader has every committed write.

| Option | Why it lost |
| --- | --- |
| Remember which ranges had deletes, and compact those | A restart forgets them, and erased replicas have no range. The tables above the last level need no bookkeeping. |
| `IngestAndExcise` for snapshots | It takes one span, and a replica has ten. Blob files are shared between ranges, so they would still need rewriting. |

**A wrong guess.** The first version assumed that the flush was small. In its first test 64 MiB were in memory and 30 MiB were free, so a flush filled the disk and
deletes were refused too. With 4 GiB of `--memory`, the default limits allow the same. The room that is kept above the line for writes now includes what is not flushed.

That was still too slow for core-7. A compaction that did not fit then slept for 11 s in Pebble's only slot, and so did each rewrite that would have made room
for it. Now a paused compaction is cancelled again before it writes, and rewrites have a pause of their own.

The node then caught up in about two minutes. The guess that Pebble's wait of 30 s for young blob files was to blame was wrong: with 2 s it took 114 s.
A trickle of writes made small tables that each overlapped several large ones, and those compactions did not fit. `Reclaim` now has new tables end where
large ones begin, with at most 64 cuts at a time, and it took 55 s. On a store of many gigabytes a table can still overlap ten others.

**Tests.** `TestScatteredDeletesAreReclaimedWithLittleRoom`, `TestSpaceComesBackWithNoFurtherWrite`, `TestRoomIsKeptForWhatIsNotFlushed`, `TestDeletesMakeRoomOnFullDisks`,
`TestAStoreWithABadSectorIsRebuiltAndDeletedOnceItsSpaceIsNeeded` and `TestStoryStoresThatWereSetAsideAreKeptWhileARangeHasNoLeader`.

**Cost.** Writes stop earlier, by up to about 300 MiB at the default `--memory`. A node that is short of space compacts for up to a quarter of the time, or more if a pass takes over 40 s.

**What stays.** Below half of `--min-free-space`, deletes and sweeps are still refused. Cellstone's own writes should no longer bring a disk there, but other programs' files can.
Letting deletes through would spend the reserve that a node needs to vote and to start. The limits that docs/operations/nodes.md lists for a disk with no space at all stay for the same reason.
Among them is the refused read of a key that has just expired: to answer it with no entry would let a later leader with a slower clock bring the key back.

A standby's nodes reclaim space in the same way. But a standby that is full of live rows stops pulling, so deletes at its home do not reach it. That was only read,
and no fix was tried. It needs more space or more nodes.
