# A scan over deleted keys has no bound

- Bug: review-1310
- Status: fixed
- What happened: One scan over three million deleted keys of a tag took 535 ms, and a scan runs on its node's event loop.
- Test: `TestAScanOverDeletedKeysReturnsToItsCallerAfterBoundedWork` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review of [1083](1083-a-scan-over-deleted-keys-froze-its-node.md) timed it on the store alone. The test counts instead: a scan that found
nothing read the disk 71 times over 10,000 deleted keys, and 558 times over 80,000.

## The cause

The evaluator ends a page after 2,048 expired rows, but it never sees a deleted key. The store skips those whose deletion is buffered, and Pebble skips
its own tombstones within one step of its iterator.

## The fix

An ordered read of the store yields a *gap* for every 8,192 deleted keys that it has stepped over. A gap is no row, and only names the key that the read
has reached. The count is of all deleted keys, and not of those in a row, or a page could pass 8,191 of them before each of its rows.

Pebble can pause its iterator only at a key that is given beforehand. But it shows each key, deleted or not, to a callback, so the store counts there, and
lowers the iterator's limit when a gap is due. If a later Pebble copied that limit, reads would lose their bound but stay correct, and a test would fail.

| Reader | At a gap |
| --- | --- |
| A scan | The page ends, as it does after 2,048 expired rows. If it has no row, it has one item that is not found, to go on from. The Go client and the gateway already followed that. |
| A controller that loads the map, and a scheduler that claims a docket | They had never met such an item, since their rows do not expire, and would have parsed it as a row. They now skip it. |
| The expiry sweep, and a backup's read | The page ends, and the next begins at the gap. |
| Seeding, backfill and salvage | A gap counts for 256 KiB of a page. They already went on after an empty page. |
| A restore's check that a table is empty | The step answers with a place, and the restore asks again from there. |

## The tests

`TestEveryOrderedReadEndsItsPagesAmongDeletedKeysAndMissesNoRow` and `TestALookForRowsGoesOnPastDeletedKeys`, in `internal/storage/eval`, cover buffered
deletions and Pebble's tombstones, with rows on both sides of a gap. `TestARestoreFindsAKeyThatComesAfterManyDeletedOnes` covers the restore. The
stand-in stores of the scheduler's tests and of `TestANewControllerReadsNoMoreAsCopiesComeAndGo` now answer with such items.

## The cost

A scan over many deleted keys takes one round trip for every 8,192 of them, and each goes through the replica's write buffer once. In one run on the store
alone, three million deleted keys, of which 400,000 stayed buffered throughout, took 367 pages and 3.2 s in all, and the longest page took 14 ms. A page can be
shorter than its limit. A backup's step `look` has a key, and can answer with a place.

## Review

An independent review read every caller of the ordered reads, and found none that takes a gap for a row, or a short page for the end. Snapshots and audits
do not use these reads. Pebble 2.1.7 compares each key with the caller's limit before it shows the key to the callback, and resumes at that same key, so lowering
the limit skips nothing.

It then made a gap of every two deleted keys. With that, real fleets passed the tests of keys, splits, backups, salvage, drains and jobs, and so did the simulation's stories of
those, with the check of a scan's last page relaxed. The store's model test passed once it followed pages. Two tests of the evaluator still failed, because they expect one page.

It found one fault, a gap that came out of order ([1463](1463-a-dump-listed-rows-twice-after-a-gap.md)). The new tests fail without the fix, but the scheduler's tests
passed without its part. Their stand-in store now begins every scan with a place to go on from.
