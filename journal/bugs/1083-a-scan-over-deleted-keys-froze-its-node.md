# A scan over deleted keys froze its node

- Bug: storage-4
- Status: fixed
- What happened: One scan over 200,000 keys that had just been deleted held the event loop for over a second, and the cell held three elections.
- Test: `TestAScanOverDeletedKeysGoesThroughTheBufferOnlyAFewTimes` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review set and deleted 200,000 holds on one tag, and then scanned the tag.

## The cause

An ordered read sorts 512 buffered changes at a time, and goes through the whole write buffer for each 512. Deletions counted among them, but yield no
row, so no page limit ended the read. Its time grew with the square of the deletions. The expiry sweep and a backup's read use the same loop.

## The fix

Only the changes that add a key are sorted. Each key that Pebble has is looked up in the buffers, and its latest change there decides. The value of a key
that the buffers hide is not read at all.

The first attempt only asked whether the latest change was a deletion. If the key was written again during the read, that showed the old, deleted value.
`TestAScanDoesNotShowADeletedValueWhoseKeyIsWrittenAgainMeanwhile` covers this. The rule of [500](500-a-sweep-that-deleted-live-keys.md) has moved to the
lookup, and the mutant `swept-live-key` with it.

## The cost

An ordered read takes a lock and one hash lookup for each stored key, while its replica has a write buffer.

A scan still steps over each deleted key once, until a compaction drops it. In one run on a busy machine, 450,000 keys, which about fill a default
write buffer, took 123 ms while their deletions were buffered, 56 ms in the memtable, and 25 ms in files.

## Review

An independent review saw the test fail without the fix. The store's model test has one key for each position, so the review added
`TestLongOrderedReadsShowExactlyTheLiveKeysAtEveryStepOfAFlush`, which compares long reads of rows and expiries with a map. Sixty seeds found no wrong
answer, and the test catches the store's half of the mutant `swept-live-key`.

The time of a scan is still not bounded. On a busy machine, the first scan over three million deleted keys of one tag took 535 ms, and the next ones 60 to 100 ms.
It took microseconds from a second after the memtable was flushed. That was one run, on the store alone.

The growth with the square of the deletions is fixed. The missing bound was fixed later, as [review-1310](1310-a-scan-over-deleted-keys-has-no-bound.md).
