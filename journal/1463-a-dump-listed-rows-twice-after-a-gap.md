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
