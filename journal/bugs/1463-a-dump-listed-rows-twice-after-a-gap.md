# A dump listed rows twice after a gap

- Bug: review-1463
- Status: fixed
- What happened: An ordered read could yield a gap out of order, and the next page of a seeding, a backfill or a salvage then repeated up to 512 rows.
- Test: `TestADumpListsNoRowTwiceAfterAGap` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review of [1310](1310-a-scan-over-deleted-keys-has-no-bound.md) found it by reading the code. In its test, a dump of 514 rows listed 1,026. No row
was ever left out.

## The cause

A read takes the buffered rows 512 at a time, with one Pebble iterator for each such extent. If a gap fell due at the last key that Pebble had in an extent,
it was yielded at the start of the next one, after the buffered rows that sort beyond it. A page that ended there went on from the earlier key.

## The fix

A gap that is due when an iterator ends is yielded at once.

## The cost

A read can end with a gap, and then takes one more page, which is empty.

## Review

An independent review dumped 60 random stores in which runs of 8,191 to 8,193 deleted keys end at or near the end of an extent, some with the last of those keys
written again. With the fix, every dump listed each row once and in order. Without it, many did not. It found no fault.

The same change made the scheduler's model of a table begin every scan with a page that has only a place to go on from. That removes no assertion. The scheduler's
tests fail if it takes that place for a row, or if it stops at such a page.
